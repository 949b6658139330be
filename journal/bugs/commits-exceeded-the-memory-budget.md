# Commits exceeded the memory budget, and refused those of other runs

**Found by** two independent testers (models).

**Symptom.** Sixteen commits of 250 bytes grew a node by 1.7 GiB under a budget of 512 MiB. Two commits of a million records in one run gave up to 79% of another run's commits a 429.

**Cause.** Each commit read four batches of up to 16 MiB at once, and no budget counted them. The limit on records had no share for a run.

**Fix.** One rule shares the commits, their records and their read bytes between runs. A commit holds one reply of about a MiB, or one larger batch, and a run has two reads in flight in a process.
The same requests now grow the node by 244 MiB. A commit is refused only before its first append.

**Cost.** A transaction of two to four large batches is read twice instead of once, and its batches one after another. That was not timed. Under a small budget, concurrent large commits of one run get 429.

**Tests.** `tests/service/test_run_shares.py`.
