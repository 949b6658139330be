package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	readTimeout        = 20 * time.Second
	sealedReadFraction = 0.15
	recentSealCount    = 4 // dashboards read this many of the last sealed runs of each label
)

// Each element is 5% of the reads.
var readKinds = slices.Concat(
	slices.Repeat([]string{"progress"}, 7),
	slices.Repeat([]string{"result"}, 5),
	slices.Repeat([]string{"slice"}, 3),
	slices.Repeat([]string{"metric"}, 2),
	slices.Repeat([]string{"list"}, 2),
	[]string{"explanation"},
)

// observation is what one read returned about one run. benchmarks/read_history.py checks these.
type observation struct {
	RunID             string   `json:"run_id"`
	Kind              string   `json:"kind"`
	Query             string   `json:"query"`
	StartSeconds      float64  `json:"start_seconds"`
	EndSeconds        float64  `json:"end_seconds"`
	AcknowledgedCount int64    `json:"acknowledged_count"` // before the request
	SubmittedCount    int64    `json:"submitted_count"`    // after the reply
	RecordCount       *int64   `json:"record_count"`
	State             string   `json:"state"`
	RecordSetDigest   string   `json:"record_set_digest"`
	Estimate          *float64 `json:"estimate"`
}

// readDocument holds the checked fields of a run description, result, explanation or list.
type readDocument struct {
	RunID           string `json:"run_id"`
	RecordCount     *int64 `json:"record_count"`
	ReceivedCount   *int64 `json:"received_count"`
	RecordSetDigest string `json:"record_set_digest"`
	State           string
	Estimate        *float64
	Result          *readDocument
	Runs            []readDocument
}

// dashboard sends an open-loop mix of reads. Each stream label gets an equal share.
type dashboard struct {
	target       *forkline
	mutex        sync.Mutex
	labels       []string
	runs         map[string]*run   // by ID
	openRuns     map[string][]*run // by label
	sealedRuns   map[string][]*run // by label
	observations []observation
}

func newDashboard(target *forkline) *dashboard {
	return &dashboard{target: target, runs: map[string]*run{}, openRuns: map[string][]*run{}, sealedRuns: map[string][]*run{}}
}

func (d *dashboard) addRun(r *run) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Contains(d.labels, r.label) {
		d.labels = append(d.labels, r.label)
	}
	d.runs[r.RunID] = r
	d.openRuns[r.label] = append(d.openRuns[r.label], r)
}

func (d *dashboard) markSealed(r *run) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openRuns[r.label] = slices.DeleteFunc(d.openRuns[r.label], func(other *run) bool { return other == r })
	sealed := append(d.sealedRuns[r.label], r)
	d.sealedRuns[r.label] = sealed[max(0, len(sealed)-recentSealCount):]
}

func (d *dashboard) chooseRun(random *rand.Rand) *run {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	label := d.labels[random.IntN(len(d.labels))]
	runs, sealed := d.openRuns[label], d.sealedRuns[label]
	if len(runs) == 0 || random.Float64() < sealedReadFraction && len(sealed) > 0 {
		runs = sealed
	}
	return runs[random.IntN(len(runs))]
}

// sendReads schedules Poisson arrivals until ctx is cancelled, and waits for their replies.
func (d *dashboard) sendReads(ctx context.Context) {
	plan := d.target.network.plan
	random := rand.New(rand.NewPCG(plan.Seed, uint64(plan.Streams[0].Index)))
	var reads sync.WaitGroup
	defer reads.Wait()
	for next := d.target.recorder.start; ; {
		next = next.Add(toDuration(random.ExpFloat64() / plan.ReadsPerSecond))
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(next)):
		}
		r, kind, scheduled := d.chooseRun(random), readKinds[random.IntN(len(readKinds))], next
		scoredTest := r.scoredTest.Load()
		if scoredTest == nil && kind != "list" {
			kind = "progress" // A slice or metric without any score is a client error.
		}
		path, query := r.RunID+"/result", ""
		switch kind {
		case "progress":
			path = r.RunID
		case "slice":
			query = "where=repo=" + scoredTest.repository
		case "metric":
			query = "metric=" + []string{"cost", "tokens"}[random.IntN(2)]
		case "list":
			path, query = "", "order=newest&limit=50"+[]string{"", "&state=open"}[random.IntN(2)]
		case "explanation":
			path = r.RunID + "/explanation"
		}
		reads.Go(func() { d.sendRead(r, kind, path, query, scheduled) })
	}
}

// getAcknowledgedCounts returns the counts, by run ID, of the runs that a read of kind can describe.
func (d *dashboard) getAcknowledgedCounts(r *run, kind string) map[string]int64 {
	counts := map[string]int64{r.RunID: r.acknowledgedCount.Load()}
	if kind == "list" {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for runID, other := range d.runs {
			counts[runID] = other.acknowledgedCount.Load()
		}
	}
	return counts
}

// sendRead fails over to the next node after a connection error. It does not retry a refusal.
func (d *dashboard) sendRead(r *run, kind, path, query string, scheduled time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), scheduled.Add(readTimeout))
	defer cancel()
	recorder, endpoints := d.target.recorder, r.route.Load().endpoints
	acknowledgedCounts := d.getAcknowledgedCounts(r, kind)
	start, firstIndex := time.Since(recorder.start), slices.Index(endpoints, chooseEndpoint(endpoints))
	var reply []byte
	var err error
	for attempt := range endpoints {
		reply, err = d.target.requestOnce(ctx, endpoints[(firstIndex+attempt)%len(endpoints)], http.MethodGet, path, query, "")
		if errors.As(err, new(refusal)) {
			recorder.recordLatency("refused_read", kind, scheduled, 1)
			return
		} else if err == nil {
			break
		}
	}
	end := time.Since(recorder.start)
	recorder.recordLatency("read", kind, scheduled, 1)
	if err != nil {
		recorder.recordLatency("failed_read", kind, scheduled, 1)
		return
	}
	var document readDocument
	exitOnError(json.Unmarshal(reply, &document))
	documents := document.Runs
	if kind != "list" {
		documents = []readDocument{*cmp.Or(document.Result, &document)}
		documents[0].RunID = r.RunID
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, item := range documents {
		if acknowledgedCount, isKnown := acknowledgedCounts[item.RunID]; isKnown {
			d.observations = append(d.observations, observation{
				item.RunID, kind, query, start.Seconds(), end.Seconds(), acknowledgedCount,
				d.runs[item.RunID].submittedCount.Load(), cmp.Or(item.RecordCount, item.ReceivedCount),
				item.State, item.RecordSetDigest, item.Estimate,
			})
		}
	}
}
