# Three of 30,000 simulator seeds miss a deadline for progress

- Found by: the simulator, on seeds 0 to 29,999 at 9854afd. No seed within the fault model lost or changed a commit. The causes below come from reading the traces; none was tried on real processes.
- Seed 23308: b9 is wiped while it is being added. Then a2 to a5 are wiped, of the voters a1 to a5 and d1. a1 and d1 hold every commit, but the empty nodes never recover.
  Their cluster file lists b9 as a voter, so they probably cannot exclude that a quorum of empty disks in two sites once committed more.
- Seed 21077: A master without a quorum has 312 uncommitted entries. The quorum that then forms needs b1, which executes 140 entries a second. The check calls b1 current, because it is at the commit index, and allows 2 s.
  Measuring the lag from the master's last entry would excuse this, but would give other phases 10 s too. The check is unchanged.
- Seed 29772: a4 is about 400 entries behind after a wipe, and the master restarts. a4 is elected, and is still executing its backlog 2 s later.
- Fix: None was attempted yet.
- Test: `tests/known_bugs/test_known_simulation_seeds.py`, expected to fail.
