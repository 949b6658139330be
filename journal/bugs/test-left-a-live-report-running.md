# A test's live report wrote to the cluster of another test

**Found by** our own run of all tests.

**How it showed.** `test_runs_of_six_nodes_move_to_their_home_groups` listed a run that it had not created. The run's ID was that of a test in another process, which had ended five seconds before.

**Cause.** That test reports to a closed port, as in an outage. The sender's thread retries for as long as its process lives, and the kernel gave the port to a node of the later test.

**Fix.** The fixture `stop_record_senders` ends every sender with its test. The product is unchanged: a report must outlast an outage.

**Check.** The outage tests left three such threads at the end of their processes, and now leave none.
