// Command loadgen is the open-loop load generator of the benchmarks.
//
//	loadgen load     reads a Plan as JSON from stdin and writes events as JSON Lines; after the
//	                 event "connected", it starts the schedule once stdin is closed
//	loadgen records  reads a RunSpec as JSON from stdin and writes the run's records as JSON Lines
//	loadgen config   reads a RunSpec as JSON from stdin and writes the run's configuration as JSON
//
// benchmarks/generator.py holds the Python side of these documents.
package main

import (
	"bufio"
	"encoding/json"
	"log"
	"os"
	"runtime/debug"
	"sync"
)

// Plan describes one load.
type Plan struct {
	Protocol               string   `json:"protocol"` // "forkline" or "postgres"
	URLs                   []string `json:"urls"`
	ExcludedURLs           []string `json:"excluded_urls"`
	Token                  string   `json:"token"`
	Secret                 string   `json:"secret"`
	SubmitTokens           string   `json:"submit_tokens"` // "none", "run" or "worker"
	CAFile                 string   `json:"ca_file"`
	RunPrefix              string   `json:"run_prefix"`
	Seed                   uint64   `json:"seed"`
	StartAt                float64  `json:"start_at"` // Unix seconds; 0 starts once connected
	DurationSeconds        float64  `json:"duration_seconds"`
	MaxBacklogSeconds      float64  `json:"max_backlog_seconds"`
	AttemptTimeoutSeconds  float64  `json:"attempt_timeout_seconds"`
	ConnectionCount        int      `json:"connection_count"`   // for each URL
	ConnectsOnDemand       bool     `json:"connects_on_demand"` // only while all others are in use
	KeepAlive              bool     `json:"keep_alive"`
	IsChunked              bool     `json:"is_chunked"`
	Routing                string   `json:"routing"`
	Client                 string   `json:"client"` // "python" retries as that client does; otherwise at once
	IsSingleAttempt        bool     `json:"is_single_attempt"`
	DuplicateFraction      float64  `json:"duplicate_fraction"`
	LeaveRunsOpen          bool     `json:"leave_runs_open"` // do not seal incomplete runs at the end
	ShardIndex             int      `json:"shard_index"`
	ShardCount             int      `json:"shard_count"`              // generators that divide each run's workers
	DecisionTimeoutSeconds float64  `json:"decision_timeout_seconds"` // of a seal with its gate, and of all final seals; 0: none
	ReadsPerSecond         float64  `json:"reads_per_second"`         // of dashboards; needs streams with Evaluation
	Streams                []Stream `json:"streams"`
}

// Stream is a sequence of runs, of which one receives records at a time.
type Stream struct {
	Index               int      `json:"index"` // in the whole load, which can have several processes
	Label               string   `json:"label"`
	RecordsPerSecond    float64  `json:"records_per_second"`
	BatchSize           int      `json:"batch_size"`
	WorkerCount         int      `json:"worker_count"`
	Evidence            []string `json:"evidence"` // successive runs cycle through these patterns
	Shape               Shape    `json:"shape"`
	ReadIntervalSeconds float64  `json:"read_interval_seconds"`
	EndSeconds          float64  `json:"end_seconds"`   // 0: Plan.DurationSeconds
	MaxRunCount         int      `json:"max_run_count"` // 0: no limit
	RetryCount          int      `json:"retry_count"`   // duplicates sent to each run while it is sealed

	Evaluation         *Evaluation `json:"evaluation"`
	GateCommand        []string    `json:"gate_command"`         // follows the seal of each complete run; has an argument "{run_id}"
	PrecreatedRunCount int         `json:"precreated_run_count"` // runs after the first that are created before the load
}

var outputMutex sync.Mutex

func emitEvent(name string, fields map[string]any) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	fields["event"] = name
	exitOnError(json.NewEncoder(os.Stdout).Encode(fields))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func decodeInput(document any) {
	decoder := json.NewDecoder(os.Stdin)
	decoder.DisallowUnknownFields()
	exitOnError(decoder.Decode(document))
}

func writeRecords(spec RunSpec) {
	spec.prepareRecords()
	writer := bufio.NewWriterSize(os.Stdout, 1<<20)
	for worker := range spec.WorkerCount {
		_, err := writer.Write(appendJSONRecord(writer.AvailableBuffer(), &spec, worker))
		exitOnError(err)
	}
	exitOnError(writer.Flush())
}

func main() {
	debug.SetGCPercent(400)
	switch os.Args[len(os.Args)-1] {
	case "load":
		var plan Plan
		decodeInput(&plan)
		newLoad(&plan).execute()
	case "records":
		var spec RunSpec
		decodeInput(&spec)
		writeRecords(spec)
	case "config":
		var spec RunSpec
		decodeInput(&spec)
		spec.prepareRecords()
		_, err := os.Stdout.WriteString(spec.buildConfig())
		exitOnError(err)
	default:
		log.Fatal("usage: loadgen load|records|config < document.json")
	}
}
