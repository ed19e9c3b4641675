# By default, an outage beside a rolled-back site lost acknowledged writes

- Found by: the developers (models), who had declared it outside the fault model. An independent tester of consensus (a model) showed it on the default settings.
- Symptom: One site was behind, one came back with older disks, and the third returned 8 s later. The cluster served without an acknowledged row.
- Cause: `trust_disks_after_outage` was true, so four restarted voters trusted their disks after 3 s.
- Fix: It is false. A disk is trusted without it only if [a witness in memory](../witness.md) agrees with it.
- Cost: After a reboot of all reachable machines with a site down, writes wait for that site or for `quorate trust-disk`.
- Test: `tests/cluster/test_witness.py`, `WitnessTest`, and the model's `witness`.
