# Hedges made a slow upload miss its deadline

- **Found by** an independent tester (a model), before the release of 0.4.0.
- **Symptom.** A batch of 1 MB on an uplink of 400 kbit/s needs 21 s. The client sent up to seven copies, and failed after 30 s.
- **Cause.** The delay of a hedge followed from the size of the body at a nominal rate. A probe that queued behind the upload
  also made its node look dead.
- **Attempt.** One rule before every attempt: none starts while an upload progresses, and would miss the deadline as one of five copies.
  The progress counts acknowledged bytes (`TIOCOUTQ`), because the socket's buffer can hold a whole body. An upload that cannot end in time
  is still hedged, since the slow link may be one node's.
- **Wrong guess.** The first version trusted the mean rate from the start. After 0.6 s it predicted 40 s for an upload of 21 s, and hedged.
  The rate now counts after a third of the time, and with a factor of 2.
- **Measured.** Three mock nodes behind `tc tbf`, seven combinations of 14 KB to 1.2 MB and 16 to 600 kbit/s, each with a queue of 0.3 and of 1.5 s,
  one trial each: 10 of 14 calls succeed, against 5 of 14. The other four need over half of the deadline without any loss, and were still hedged after 7 to 14 s. A link that
  acknowledges nothing for 3 s looks like a dead node.
- **Why it was undone.** Another independent tester (a model) gave one node of three a slow link. A submission of 700 records then took 118 s instead of 1.2 s,
  and one of 1 MB failed in 2 of 4 trials. On uplinks of 16 and 100 kbit/s, 10 of 12 calls still failed. That tester's second attempt, one trial copy of 1 s
  with a reset of the loser, left the slow node's case at up to 12 s and those uplinks unfixed. A slow node is an ordinary fault that the client must hide,
  whereas a user with a slow uplink can raise `timeout_seconds`.
- **Test.** The expected failure in `tests/known_issues/test_hedged_uploads.py`.
- **Why no rule sends only one copy.** Until a second connection carries the body, a slow uplink and a slow link of one node give the client the same acknowledgements. The first must get no copy, and the second
  needs one. A probe of another node is too small to measure its bandwidth. So a fix can only limit what a trial copy takes, as the second attempt did without success.
