# A parameter for an option of COPY read past the end of a vector

**Found by** an independent tester of the clients (a model).

**Symptom.** `COPY t FROM STDIN WITH (request_id $1, priority $2)` converted the ID to the type of the first column. With more parameters than columns it
gave `there is no type with OID 32610`, which is heap memory, or it succeeded. So replicas diverged, and a single node could not replay its log.

**Cause.** The translation of a COPY is a one-row INSERT, with one parameter for each column. `StatementRunner` indexed those types by the numbers of
the statement's own parameters, both to convert them and to compute the request's fingerprint.

**Fix.** A COPY FROM's parameters are described as text and are not converted. Every other translation sizes its types from the statement's own count.
It costs nothing.

**Test.** `CopyOptionsTest.ParametersDoNotTakeTheTypesOfColumns`.
