# Late records delayed the removal of a replaced node

**How it showed.** In a fault test with a bucket and late records, two of eight silent nodes were drained at once, but were not removed within 25 s. The log said that runs
"may still count on its copies".

**Cause.** An uploaded stream of a sealed run never moves, so it keeps naming the node. The replicas report the nodes of their unsettled runs, and included such streams. A sealed run is unsettled while it has
an open stream of late records, which lasts 30 s to a day. The simulator shortens that to 0.2 s, so no seed showed it. The cause was inferred from the log and reproduced in the simulator.

**Fix.** The report omits the uploaded streams of sealed runs, as the controller's own last check already did.

**Test.** `test_open_late_stream_does_not_delay_the_removal_of_a_node_of_an_uploaded_stream` in `tests/archives/tier/test_archive_tier.py`.
