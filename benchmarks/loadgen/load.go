package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	duplicateWindow = 1000 // a duplicate repeats one of this many preceding workers
	retryTimeout    = 5 * time.Minute
)

// target is a system under test. Its methods other than the wire protocol retry until they succeed.
type target interface {
	wireProtocol
	createRun(spec *RunSpec) (urls []string)
	pollRun(r *run)
	sealRun(r *run, metric string)
}

type run struct {
	RunSpec
	label             string
	route             atomic.Pointer[route]
	sentCount         int // workers 0 to sentCount-1 are scheduled
	acknowledgedCount atomic.Int64
	pendingRequests   sync.WaitGroup
}

// getSentSpec returns the spec of the records sent so far.
func (r *run) getSentSpec() RunSpec {
	spec := r.RunSpec
	spec.WorkerCount = r.sentCount
	return spec
}

type load struct {
	plan         *Plan
	target       target
	network      *network
	recorder     *recorder
	deadline     time.Time
	isOverloaded atomic.Bool
	pendingTasks sync.WaitGroup // seals and reads
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func newLoad(plan *Plan) *load {
	l := &load{plan: plan, recorder: newRecorder(), network: newNetwork(plan)}
	switch plan.Protocol {
	case "forkline":
		l.target = newForkline(plan, l.network, l.recorder)
	case "postgres":
		l.target = postgres{}
	default:
		log.Fatalf("protocol must be forkline or postgres, got %q", plan.Protocol)
	}
	l.network.protocol = l.target
	return l
}

func (l *load) execute() {
	upcomingRuns := make([]chan *run, len(l.plan.Streams))
	firstRuns := make([]*run, len(l.plan.Streams))
	for index := range l.plan.Streams {
		upcomingRuns[index] = make(chan *run, 1)
		l.createRun(index, 0, upcomingRuns[index])
		firstRuns[index] = <-upcomingRuns[index]
	}
	// A node closes a new connection that sends nothing, so none is opened before a wait for StartAt.
	if l.plan.KeepAlive && l.plan.StartAt == 0 {
		l.network.openConnections()
	}
	emitEvent("connected", map[string]any{})
	_, err := io.Copy(io.Discard, os.Stdin)
	exitOnError(err)
	time.Sleep(time.Until(time.UnixMicro(int64(l.plan.StartAt * 1e6))))
	l.recorder.start = time.Now()
	l.deadline = l.recorder.start.Add(toDuration(l.plan.DurationSeconds))
	emitEvent("started", map[string]any{})

	var streams sync.WaitGroup
	lastRuns := make([]*run, len(l.plan.Streams))
	for index := range l.plan.Streams {
		streams.Go(func() { lastRuns[index] = l.sendStream(index, firstRuns[index], upcomingRuns[index]) })
	}
	streams.Wait()
	emitEvent("acknowledged", map[string]any{})
	l.pendingTasks.Wait()
	for _, r := range lastRuns {
		if r == nil || r.sentCount == 0 {
			continue
		}
		if l.plan.LeaveRunsOpen {
			emitEvent("left_open", map[string]any{"spec": r.getSentSpec()})
		} else {
			l.target.sealRun(r, "final_seal")
		}
	}
	emitEvent("finished", l.recorder.buildReport(l.isOverloaded.Load()))
}

func (l *load) createRun(streamIndex, serial int, output chan<- *run) {
	stream := &l.plan.Streams[streamIndex]
	runID := fmt.Sprintf("%s-%d-%d", l.plan.RunPrefix, stream.Index, serial)
	digest := sha256.Sum256([]byte(runID))
	r := &run{label: stream.Label, RunSpec: RunSpec{
		RunID:       runID,
		Seed:        hashPair(binary.LittleEndian.Uint64(digest[:]), l.plan.Seed),
		Evidence:    stream.Evidence[(stream.Index+serial)%len(stream.Evidence)],
		WorkerCount: stream.WorkerCount,
		Shape:       stream.Shape,
	}}
	r.route.Store(&route{endpoints: l.network.getEndpoints(l.target.createRun(&r.RunSpec))})
	output <- r
}

// sendStream schedules Poisson arrivals until the deadline. It returns the incomplete run, if any.
func (l *load) sendStream(streamIndex int, current *run, upcoming chan *run) *run {
	stream := &l.plan.Streams[streamIndex]
	random := rand.New(rand.NewPCG(l.plan.Seed, current.Seed))
	drawInterval := func(meanSeconds float64) time.Duration { return toDuration(random.ExpFloat64() * meanSeconds) }
	readInterval := toDuration(stream.ReadIntervalSeconds)
	nextRead := l.recorder.start.Add(toDuration(random.Float64() * stream.ReadIntervalSeconds))
	scheduled := l.recorder.start
	for serial := 1; ; serial++ {
		isLastRun := serial == stream.MaxRunCount
		// The orchestrator creates a run before its workers report.
		createNextRun := sync.OnceFunc(func() { go l.createRun(streamIndex, serial, upcoming) })
		for current.sentCount < current.WorkerCount {
			scheduled = scheduled.Add(drawInterval(float64(stream.BatchSize) / stream.RecordsPerSecond))
			if scheduled.After(l.deadline) || l.isOverloaded.Load() {
				current.pendingRequests.Wait()
				return current
			}
			time.Sleep(time.Until(scheduled))
			r, requestTime, firstWorker := current, scheduled, current.sentCount
			workers := l.drawWorkers(r, stream.BatchSize, random)
			freshCount := r.sentCount - firstWorker
			r.pendingRequests.Go(func() { l.submit(r, workers, freshCount, requestTime) })
			if readInterval > 0 && scheduled.After(nextRead) {
				nextRead = nextRead.Add(readInterval)
				l.pendingTasks.Go(func() { l.target.pollRun(r) })
			}
			if !isLastRun && float64(r.WorkerCount-r.sentCount) < 2*stream.RecordsPerSecond+1 {
				createNextRun()
			}
		}
		complete := current
		l.pendingTasks.Go(func() {
			complete.pendingRequests.Wait()
			l.target.sealRun(complete, "seal")
		})
		if isLastRun {
			return nil
		}
		current = <-upcoming
	}
}

func (l *load) drawWorkers(r *run, batchSize int, random *rand.Rand) []int {
	workers := make([]int, 0, batchSize)
	for len(workers) < batchSize && r.sentCount < r.WorkerCount {
		if r.sentCount > 0 && random.Float64() < l.plan.DuplicateFraction {
			workers = append(workers, r.sentCount-1-random.IntN(min(r.sentCount, duplicateWindow)))
		} else {
			workers = append(workers, r.sentCount)
			r.sentCount++
		}
	}
	return workers
}

// submit retries until the records are acknowledged, so every run's record set is known exactly.
func (l *load) submit(r *run, workers []int, freshCount int, scheduled time.Time) {
	l.recorder.recordLatency("generator_lag", r.label, scheduled, 1)
	for attempt := 0; ; attempt++ {
		err := l.network.send(r, workers)
		if time.Since(scheduled).Seconds() > l.plan.MaxBacklogSeconds {
			l.isOverloaded.Store(true)
		}
		if err == nil {
			break
		}
		l.recorder.handleFailure("submit", err, attempt, scheduled)
	}
	r.acknowledgedCount.Add(int64(freshCount))
	l.recorder.recordLatency("acknowledgement", r.label, scheduled, len(workers))
}
