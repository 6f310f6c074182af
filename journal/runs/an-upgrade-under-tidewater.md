# An upgrade under Tidewater's load

Date: 2027-01-08. Area: catalog. Status: past.

`LOAD_S=120 harness/upgrade/roll workloads/tidewater.json` at 0ad0d496, on a VM with 32 cores of an AMD EPYC. It takes three voters and a replica from 3e28f9b0 forward, back and forward
again, and then raises the level. The load and the workers are those of 3e28f9b0.

| Run | The VM's cores waited for the host, s | Result |
|---|--:|---|
| 1 | 3,633 | Stopped by our limit of 298 s. Its output was lost, so we do not know how far it came |
| 2 | 1,542 | The same |
| 3 | 85 | Passed in 199 s. None of 6,001,683 cuts failed, and 4,622 commits were saved. The longest cut took 66 ms, and the longest commit 159. History and pins survived |
