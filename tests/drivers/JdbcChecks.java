import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.UUID;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;

/** Exits with an exception if pgJDBC gets a wrong result. The PG* variables name the server. */
public class JdbcChecks {
  // pgJDBC switches to a named statement and binary results at the sixth execution.
  private static final int EXECUTION_COUNT = 8;

  public static void main(String[] arguments) throws SQLException {
    String url = "jdbc:postgresql://%s:%s/%s?targetServerType=primary".formatted(
        System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(url, "admin", System.getenv("PGPASSWORD"))) {
      checkEqual(true, connection.isValid(10));
      checkValues(connection);
      checkTypeLookups(connection, url);
      execute(connection, "CREATE TABLE jdbc_items (id SERIAL PRIMARY KEY, number INTEGER UNIQUE)");
      checkMetadata(connection);
      checkBatches(connection);
      checkGeneratedKeyWithRequestId(connection);
      checkSchemaChange(connection);
      checkRetryAcrossSchemaChange(connection, "ADD note TEXT");
      checkRetryAcrossSchemaChange(connection, "DROP c");
      checkRequestIdInSimpleMode(url);
      checkQueryTimeout(connection);
      checkTransactions(connection);
    }
  }

  private static void checkEqual(Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) throw new AssertionError(actual + " is not " + expected);
  }

  private interface SqlAction {
    void run() throws SQLException;
  }

  private static void checkSqlState(String expected, SqlAction action) {
    String actual = null;
    try {
      action.run();
    } catch (SQLException exception) {
      actual = exception.getSQLState();
    }
    checkEqual(expected, actual);
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    connection.createStatement().execute(sql);
  }

  private static long countItems(Connection connection) throws SQLException {
    ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM jdbc_items");
    rows.next();
    return rows.getLong(1);
  }

  private static void checkValues(Connection connection) throws SQLException {
    execute(connection, "CREATE TABLE jdbc_values (a BIGINT, b FLOAT, c TEXT, d BLOB, e BOOLEAN, "
        + "f NUMERIC(12, 2), g DATE, h TIMESTAMP, i UUID, j TIMESTAMPTZ)");
    Object[] values = {Long.MIN_VALUE, 0.1, "it's \u00e9", new byte[] {0, -1}, true, new BigDecimal("19.90"),
        Date.valueOf("2026-04-15"), Timestamp.valueOf("2026-04-15 23:30:00.25"), UUID.randomUUID(),
        Timestamp.from(OffsetDateTime.parse("2026-04-15T23:30:00-08:00").toInstant())};
    PreparedStatement insert =
        connection.prepareStatement("INSERT INTO jdbc_values VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?) RETURNING *");
    for (int execution = 0; execution < EXECUTION_COUNT; ++execution) {
      for (int index = 0; index < values.length; ++index) insert.setObject(index + 1, values[index]);
      ResultSet rows = insert.executeQuery();
      rows.next();
      for (int index = 0; index < values.length; ++index) checkEqual(values[index], rows.getObject(index + 1));
    }
  }

  // The driver caches each lookup, so a second connection makes those by name.
  private static void checkTypeLookups(Connection connection, String url) throws SQLException {
    ResultSet rows = connection.createStatement().executeQuery("SELECT '[1]'::jsonb, 1::numeric(14, 4)");
    rows.next();
    PGobject document = (PGobject) rows.getObject(1);
    checkEqual("jsonb", document.getType());
    checkEqual(Types.OTHER, rows.getMetaData().getColumnType(1));
    checkEqual(4, rows.getMetaData().getScale(2));
    try (Connection other = DriverManager.getConnection(url, "admin", System.getenv("PGPASSWORD"))) {
      PreparedStatement query =
          other.prepareStatement("SELECT ? = '[1]'::jsonb AND 'a' = ANY(?) AND (DATE '2026-04-14' + ?)::date = ANY(?)");
      query.setObject(1, document);
      query.setArray(2, other.createArrayOf("VARCHAR", new Object[] {"a"}));
      query.setObject(3, new PGInterval("1 day"));
      query.setArray(4, other.createArrayOf("DATE", new Object[] {Date.valueOf("2026-04-15")}));
      rows = query.executeQuery();
      rows.next();
      checkEqual(true, rows.getBoolean(1));
    }
  }

  private static String joinColumn(ResultSet rows, String column) throws SQLException {
    StringBuilder text = new StringBuilder();
    while (rows.next()) text.append(rows.getString(column)).append(' ');
    return text.toString().trim();
  }

  private static void checkMetadata(Connection connection) throws SQLException {
    connection.createStatement().execute(
        "CREATE TABLE described (a INT, b TEXT, c TEXT, PRIMARY KEY (b, a), FOREIGN KEY (c, a) REFERENCES described)");
    DatabaseMetaData metadata = connection.getMetaData();
    checkEqual("int4 text text", joinColumn(metadata.getColumns(null, "public", "described", "%"), "TYPE_NAME"));
    checkEqual("b a", joinColumn(metadata.getPrimaryKeys(null, "public", "described"), "COLUMN_NAME"));
    checkEqual("c a", joinColumn(metadata.getImportedKeys(null, "public", "described"), "FKCOLUMN_NAME"));
    checkEqual("b a", joinColumn(metadata.getIndexInfo(null, "public", "described", false, false), "COLUMN_NAME"));
    checkEqual(true, metadata.getSQLKeywords().contains("ilike"));
  }

  private static void addBatch(PreparedStatement insert, int first, int count) throws SQLException {
    for (int number = first; number < first + count; ++number) {
      insert.setInt(1, number);
      insert.addBatch();
    }
  }

  private static void checkBatches(Connection connection) throws SQLException {
    String sql = "INSERT INTO jdbc_items (number) VALUES (?)";
    PreparedStatement insert = connection.prepareStatement(sql);
    addBatch(insert, 0, 1000);
    checkEqual(1000, java.util.Arrays.stream(insert.executeBatch()).sum());
    addBatch(insert, -5, 6);
    checkSqlState("23505", insert::executeBatch);
    checkEqual(1000L, countItems(connection));

    PreparedStatement keyedInsert = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS);
    addBatch(keyedInsert, 1000, 10);
    keyedInsert.executeBatch();
    ResultSet keys = keyedInsert.getGeneratedKeys();
    for (int number = 1000; number < 1010; ++number) {
      keys.next();
      checkEqual(number, keys.getInt("number"));
    }
  }

  private static void checkGeneratedKeyWithRequestId(Connection connection) throws SQLException {
    execute(connection, "CREATE TABLE jdbc_notes (id SERIAL PRIMARY KEY, body TEXT)");
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO jdbc_notes (body) VALUES (?) WITH (request_id = ?)", new String[] {"id"});
    insert.setString(1, "a");
    insert.setString(2, "jdbc_notes");
    for (int execution = 0; execution < EXECUTION_COUNT; ++execution) {
      checkEqual(1, insert.executeUpdate());
      ResultSet keys = insert.getGeneratedKeys();
      keys.next();
      checkEqual(1, keys.getInt("id"));
    }
  }

  private static void checkSchemaChange(Connection connection) throws SQLException {
    PreparedStatement select = connection.prepareStatement("SELECT * FROM jdbc_items LIMIT 1");
    for (int execution = 0; execution < EXECUTION_COUNT; ++execution) select.executeQuery();
    execute(connection, "ALTER TABLE jdbc_items ADD COLUMN extra TEXT");
    checkEqual(3, select.executeQuery().getMetaData().getColumnCount());
  }

  // The driver caches the columns of its fifth execution, which here are those of the first attempt.
  private static void checkRetryAcrossSchemaChange(Connection connection, String change) throws SQLException {
    execute(connection, "DROP TABLE IF EXISTS jdbc_retries; CREATE TABLE jdbc_retries (a INT, b INT, c INT)");
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO jdbc_retries (a) /* %s */ VALUES (?) RETURNING * WITH (request_id = ?)".formatted(change));
    for (int number : new int[] {0, 1, 2, 3, 0, 4, 5}) {
      if (number == 1) execute(connection, "ALTER TABLE jdbc_retries " + change);
      insert.setInt(1, number);
      insert.setString(2, change + number);
      ResultSet rows = insert.executeQuery();
      rows.next();
      checkEqual(number, rows.getInt("a"));
    }
  }

  private static void checkRequestIdInSimpleMode(String url) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(url + "&preferQueryMode=simple", "admin", System.getenv("PGPASSWORD"))) {
      connection.setAutoCommit(false);
      PreparedStatement setting = connection.prepareStatement("SELECT set_config(?, ?, ?)");
      setting.setString(1, "quorate.request_id");
      setting.setString(2, "jdbc_simple");
      setting.setBoolean(3, true);
      setting.execute();
      execute(connection, "DELETE FROM jdbc_retries");
      connection.commit();
      checkSqlState("22023", setting::execute);
    }
  }

  private static void checkQueryTimeout(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setQueryTimeout(1);
    checkSqlState("57014", () -> statement.execute(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"));
  }

  private static void checkTransactions(Connection connection) throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    checkEqual(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
    connection.setAutoCommit(false);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_items (number) VALUES (?)");
    addBatch(insert, 2000, 990);
    insert.executeBatch();
    Savepoint savepoint = connection.setSavepoint();
    execute(connection, "DELETE FROM jdbc_items");
    connection.rollback(savepoint);
    connection.commit();

    connection.setReadOnly(true);
    Statement select = connection.createStatement();
    select.setFetchSize(300);
    int rowCount = 0;
    for (ResultSet rows = select.executeQuery("SELECT * FROM jdbc_items"); rows.next();) ++rowCount;
    checkEqual(2000, rowCount);
    checkSqlState("25006", () -> execute(connection, "DELETE FROM jdbc_items"));
    connection.rollback();
  }
}
