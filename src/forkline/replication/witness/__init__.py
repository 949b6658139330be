"""The nodes' copies of the metadata: home groups, confirmation and recovery of a lost store."""
