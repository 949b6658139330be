"""The indexes of evidence IDs and scores, which answer the queries of both methods."""
