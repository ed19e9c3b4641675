# `trust-disk` went on with a part of the log that its plan had named

**Found by** an independent tester of consensus (a model).

**Symptom.** Two sites were wiped, and the third was cut off for 4 s while they copied its log. The command printed "Recovered", and the cluster had 30 of 200 rows.

**Cause.** Replies expire after 1 s. The empty nodes were still a quorum, and lowered their target to the most recent of their own partial logs. The permit did not say what the operator had accepted.

**Fix.** `TrustDisk` carries the shape of the plan's log. While a permit lasts, no decision that rests on trust has a less recent target, and that includes the automatic one, which a permit also hastens.
The shape passes through the restart that installs a snapshot. Shapes are ordered as in elections, so a log of another history that lacks the plan's commit does not qualify, whatever its term.

**Why it is safe.** Every quorum afterwards has a node that recovered under the permit or from such nodes, so every master's log is at least as recent as the plan's.

**Cost.** If the source is lost for good, the command times out, and the operator runs it again for a new plan.

**Test.** `OperatorTest.TrustWaitsForTheAcceptedLog`, and [the simulator's outages](../outage-simulation.md).
