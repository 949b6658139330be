package main

import (
	"encoding/json"
	"fmt"
)

// buildConfig returns the body of the request that creates the run.
func (spec *RunSpec) buildConfig() string {
	e := spec.evaluationRun
	if e == nil {
		return fmt.Sprintf(`{"expected_workers":%d}`, spec.WorkerCount)
	}
	workerIDs := make([]string, e.PlannedWorkerCount)
	for worker := range workerIDs {
		workerIDs[worker] = formatWorkerID(worker)
	}
	config := map[string]any{
		"metric":      "resolved",
		"cluster_by":  "repo",
		"score_range": map[string][]int{"resolved": {0, 1}},
		"roster":      workerIDs,
	}
	if e.isDeclared("roster") {
		config["roster"] = e.buildPackedRoster(workerIDs)
	}
	if e.isDeclared("missing_score") {
		config["missing_score"] = "random"
	}
	body, err := json.Marshal(config)
	exitOnError(err)
	return string(body)
}

// buildPackedRoster returns the roster that lists each worker's tests, as the Python client sends it.
func (e *evaluationRun) buildPackedRoster(workerIDs []string) map[string]any {
	var entries, testIDs []json.RawMessage
	tagColumns := map[string][]string{}
	rosterIndexes := map[int]int{} // by index in e.tests
	for worker := range workerIDs {
		indexes := e.appendTestIndexes(nil, worker)
		for position, index := range indexes {
			if _, isListed := rosterIndexes[index]; !isListed {
				rosterIndexes[index] = len(testIDs)
				testIDs = append(testIDs, json.RawMessage(e.tests[index].quotedID))
				var tags map[string]string
				exitOnError(json.Unmarshal([]byte(e.tests[index].tagsJSON), &tags))
				for name, value := range tags {
					tagColumns[name] = append(tagColumns[name], value)
				}
			}
			indexes[position] = rosterIndexes[index]
		}
		entry := append(e.appendIdentity([]byte{'{'}, worker), `,"test_indexes":"`...)
		if !e.isSingleTask {
			entry, indexes = fmt.Appendf(entry, "0-%d,", commonTestCount-1), indexes[commonTestCount:]
		}
		for _, index := range indexes {
			entry = fmt.Appendf(entry, "%d,", index)
		}
		entries = append(entries, append(entry[:len(entry)-1], `"}`...))
	}
	return map[string]any{"worker_ids": workerIDs, "tests": testIDs, "tags": tagColumns, "entries": entries}
}
