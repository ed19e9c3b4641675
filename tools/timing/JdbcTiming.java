import java.sql.*;

/** Prints the milliseconds of each operation. The arguments are the repeat count and a batch's row count. */
public class JdbcTiming {
  interface Operation {
    void run() throws SQLException;
  }

  static void repeatOperation(String name, int count, Operation operation) throws SQLException {
    for (int index = 0; index < count; ++index) {
      long start = System.nanoTime();
      operation.run();
      System.out.println(name + " " + (System.nanoTime() - start) / 1e6);
    }
  }

  static void insertBatch(PreparedStatement insert, int rowCount) throws SQLException {
    for (int row = 0; row < rowCount; ++row) {
      insert.setString(1, "note " + row);
      insert.addBatch();
    }
    insert.executeBatch();
  }

  public static void main(String[] arguments) throws SQLException {
    int repeatCount = Integer.parseInt(arguments[0]);
    int rowCount = Integer.parseInt(arguments[1]);
    var variables = System.getenv();
    String url = "jdbc:postgresql://%s:%s/%s".formatted(
        variables.get("PGHOST"), variables.get("PGPORT"), variables.get("PGDATABASE"));
    try (var connection = DriverManager.getConnection(url, variables.get("PGUSER"), variables.get("PGPASSWORD"));
         var insert = connection.prepareStatement("INSERT INTO notes (body) VALUES (?)");
         var select = connection.prepareStatement("SELECT body FROM notes WHERE id = ?")) {
      insert.setString(1, "note");
      select.setLong(1, 1);
      repeatOperation("insert", repeatCount, insert::executeUpdate);
      repeatOperation("read", repeatCount, () -> select.executeQuery().close());
      connection.setAutoCommit(false);
      repeatOperation("block", repeatCount, () -> {
        insert.executeUpdate();
        connection.commit();
      });
      repeatOperation("batch", 5, () -> {
        insertBatch(insert, rowCount);
        connection.commit();
      });
    }
  }
}
