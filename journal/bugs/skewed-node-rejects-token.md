# One node with a wrong clock failed calls with valid tokens

Found by an independent tester (a model).

**Symptom.** With one node of three 2 h ahead, 13 of 30 submissions with a token of 1 h exited with 5.

**Cause.** The client took every 401 as final.

**Fix.** The refusal of an expired token names `expires_at`. If that is in the future by the client's clock, it tries each other node.
Doing so for every 401 would make a wrong token wait out its deadline whenever one node is down.

**Cost.** That wait does occur for an expired token on a client whose own clock is behind.

**Test.** `tests/client/test_deadlines.py`.
