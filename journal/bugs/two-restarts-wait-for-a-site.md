# With a site down, two voters that restart together wait for it

**Found by** the developers (models), as the price of [recovery](../recovery.md). **Open: no fix is possible.**

**Proof.** Three sites have two voters each. Compare two runs:

1. Site c goes down. Then b1 and b2 restart, with their disks.
2. Site a is paused. Sites b and c elect a master and acknowledge a write. Site c goes down. Then b1 and b2 restart on undetectable copies from before the election, and site a continues, having lost the messages in between.

Afterwards the four nodes have the same disks, memory and messages in both runs. Only a clock could show site a its pause, and no promise may depend on one. Run 2 has one site of bad disks, so the write must survive, and only site c has it.
A protocol that resumes in run 1 resumes in run 2, and loses the write. A record of a clean stop does not help, since a copy has it too. A marker on another disk is rolled back with the machine.

If the two voters are in different sites, run 2 needs bad disks in two sites. The rule waits there too, because it tolerates any two bad disks of six.
Resuming there would keep the documented fault model, but lose a write that survives today: one that a1, b1 and site c acknowledged, before site c went down and a1 and b1 were rolled back. So that was not done.

**Test.** Expected to fail: `test_two_voters_restart_together_while_a_site_is_down`.
