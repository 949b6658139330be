package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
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
	// Senders beyond the connections wait for one, or back off before a retry.
	spareSenderCount = 8192
	maxQueuedTasks   = 1 << 21
)

// target is a system under test. Its methods other than the wire protocol retry until they succeed.
type target interface {
	wireProtocol
	createRun(spec *RunSpec) (urls []string)
	pollRun(r *run)
	sealRun(ctx context.Context, r *run, metric string)
}

type run struct {
	RunSpec
	label               string
	route               atomic.Pointer[route]
	sentCount           int // workers 0 to sentCount-1 are scheduled, or belong to other shards
	acknowledgedCount   atomic.Int64
	pendingRequests     sync.WaitGroup
	gateCommand         []string
	submittedCount      atomic.Int64 // distinct records, acknowledged or not
	lastAcknowledgement atomic.Pointer[time.Time]
	scoredTest          atomic.Pointer[testCase] // has a score in an acknowledged record
}

func (r *run) recordAcknowledgement(s *submission) {
	now := time.Now()
	r.lastAcknowledgement.Store(&now)
	r.acknowledgedCount.Add(int64(s.freshCount))
	if e := r.evaluationRun; e != nil {
		if x := e.executions[s.workers[0]]; x.retry == 0 && !e.drawFirstOutcome(x).isNull {
			r.scoredTest.Store(&e.tests[e.getFirstTestIndex(x.worker)])
		}
	}
}

// getSentSpec returns the spec of the records sent so far.
func (r *run) getSentSpec() RunSpec {
	spec := r.RunSpec
	spec.WorkerCount = r.sentCount
	return spec
}

// submission is one request. It is sent until it is acknowledged, so every record set is known.
type submission struct {
	run        *run
	workers    []int
	freshCount int // of the workers, those that are not duplicates
	scheduled  time.Time
}

type load struct {
	plan         *Plan
	target       target
	network      *network
	recorder     *recorder
	dashboard    *dashboard    // nil without Plan.ReadsPerSecond
	clients      []*client     // with Plan.KeepAlive; otherwise each submission has its own
	callSlots    chan struct{} // one for each submission that a client is delivering
	deadline     time.Time
	isOverloaded atomic.Bool
	pendingTasks sync.WaitGroup // seals and reads
	tasks        chan func()    // for the senders
	senderCount  atomic.Int64
	taskCount    atomic.Int64 // queued or running
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func newLoad(plan *Plan) *load {
	l := &load{plan: plan, recorder: newRecorder(), network: newNetwork(plan), tasks: make(chan func(), maxQueuedTasks)}
	switch plan.Protocol {
	case "forkline":
		target := newForkline(plan, l.network, l.recorder)
		l.target, l.dashboard = target, target.dashboard
	case "postgres":
		l.target = postgres{}
	default:
		log.Fatalf("protocol must be forkline or postgres, got %q", plan.Protocol)
	}
	l.network.protocol = l.target
	for range 1 + plan.ConnectionCount/callsPerClient {
		l.clients = append(l.clients, newClient(l.network, l.recorder))
	}
	l.callSlots = make(chan struct{}, plan.ConnectionCount)
	return l
}

func (l *load) execute() {
	upcomingRuns := make([]chan *run, len(l.plan.Streams))
	firstRuns := make([]*run, len(l.plan.Streams))
	var creations sync.WaitGroup
	for index, stream := range l.plan.Streams {
		upcomingRuns[index] = make(chan *run, 1+stream.PrecreatedRunCount)
		l.createRun(index, 0, upcomingRuns[index])
		firstRuns[index] = <-upcomingRuns[index]
		l.dashboard.addRun(firstRuns[index])
		creations.Go(func() {
			for serial := 1; serial <= stream.PrecreatedRunCount; serial++ {
				l.createRun(index, serial, upcomingRuns[index])
			}
		})
	}
	creations.Wait()
	// A node closes a new connection that sends nothing, so none is opened before a wait for StartAt.
	if l.plan.KeepAlive && l.plan.StartAt == 0 && !l.plan.ConnectsOnDemand && l.plan.Client != "python" {
		l.network.openConnections()
	}
	emitEvent("connected", map[string]any{})
	_, err := io.Copy(io.Discard, os.Stdin)
	exitOnError(err)
	time.Sleep(time.Until(time.UnixMicro(int64(l.plan.StartAt * 1e6))))
	l.recorder.start = time.Now()
	l.deadline = l.recorder.start.Add(toDuration(l.plan.DurationSeconds))
	emitEvent("started", map[string]any{})

	var streams, reads sync.WaitGroup
	readContext, stopReads := context.WithCancel(context.Background())
	if l.dashboard != nil {
		reads.Go(func() { l.dashboard.sendReads(readContext) })
	}
	lastRuns := make([]*run, len(l.plan.Streams))
	for index := range l.plan.Streams {
		streams.Go(func() { lastRuns[index] = l.sendStream(index, firstRuns[index], upcomingRuns[index]) })
	}
	streams.Wait()
	emitEvent("acknowledged", map[string]any{})
	l.pendingTasks.Wait()
	stopReads() // Dashboards stay open until the last decision.
	reads.Wait()
	finalSealContext, cancel := l.createDecisionContext()
	defer cancel()
	for _, r := range lastRuns {
		if r == nil || r.sentCount == 0 {
			continue
		}
		if l.plan.LeaveRunsOpen || l.plan.ShardCount > 1 {
			emitEvent("left_open", map[string]any{"spec": r.getSentSpec()})
		} else {
			l.target.sealRun(finalSealContext, r, "final_seal")
		}
	}
	report := l.recorder.buildReport(l.isOverloaded.Load())
	if l.dashboard != nil && len(l.dashboard.observations) > 0 {
		report["observations"] = l.dashboard.observations
	}
	emitEvent("finished", report)
}

func (l *load) createDecisionContext() (context.Context, context.CancelFunc) {
	if l.plan.DecisionTimeoutSeconds == 0 {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), toDuration(l.plan.DecisionTimeoutSeconds))
}

func (l *load) createRun(streamIndex, serial int, output chan<- *run) {
	stream := &l.plan.Streams[streamIndex]
	runID := fmt.Sprintf("%s-%d-%d", l.plan.RunPrefix, stream.Index, serial)
	digest := sha256.Sum256([]byte(runID))
	r := &run{label: stream.Label, gateCommand: stream.GateCommand, RunSpec: RunSpec{
		RunID:       runID,
		Seed:        hashPair(binary.LittleEndian.Uint64(digest[:]), l.plan.Seed),
		Evidence:    stream.Evidence[(stream.Index+serial)%len(stream.Evidence)],
		WorkerCount: stream.WorkerCount,
		Shape:       stream.Shape,
		Evaluation:  stream.Evaluation,
	}}
	r.prepareRecords()
	if r.evaluationRun != nil {
		r.WorkerCount = len(r.evaluationRun.executions)
	}
	r.route.Store(&route{endpoints: l.network.getEndpoints(l.target.createRun(&r.RunSpec))})
	output <- r
}

// sendStream schedules Poisson arrivals until the deadline. It returns the incomplete run, if any.
func (l *load) sendStream(streamIndex int, current *run, upcoming chan *run) *run {
	stream := &l.plan.Streams[streamIndex]
	random := rand.New(rand.NewPCG(l.plan.Seed+uint64(l.plan.ShardIndex), current.Seed))
	drawInterval := func(meanSeconds float64) time.Duration { return toDuration(random.ExpFloat64() * meanSeconds) }
	readInterval := toDuration(stream.ReadIntervalSeconds)
	nextRead := l.recorder.start.Add(toDuration(random.Float64() * stream.ReadIntervalSeconds))
	scheduled, end := l.recorder.start, l.deadline
	if stream.EndSeconds > 0 {
		end = scheduled.Add(toDuration(stream.EndSeconds))
	}
	retries := &retryQueue{}
	flushRetries := func() {
		for _, s := range retries.close() {
			s.scheduled = time.Now()
			l.startSender(func() { l.submit(s, retries) })
		}
	}
	for serial := 1; ; serial++ {
		isLastRun := serial == stream.MaxRunCount
		// The orchestrator creates a run before its workers report.
		createNextRun := sync.OnceFunc(func() { go l.createRun(streamIndex, serial, upcoming) })
		for current.sentCount < current.WorkerCount {
			scheduled = scheduled.Add(drawInterval(float64(stream.BatchSize) / stream.RecordsPerSecond))
			if scheduled.After(end) || l.isOverloaded.Load() {
				if l.plan.IsSingleAttempt && !l.isOverloaded.Load() {
					time.Sleep(time.Until(l.deadline)) // The retries are outside the timed part.
				}
				flushRetries()
				current.pendingRequests.Wait()
				return current
			}
			time.Sleep(time.Until(scheduled))
			r, s := current, retries.pop()
			if s == nil {
				firstWorker := r.sentCount
				s = &submission{run: r, workers: l.drawWorkers(r, stream.BatchSize, random)}
				s.freshCount = (r.sentCount - firstWorker) / l.plan.ShardCount
				r.submittedCount.Add(int64(s.freshCount))
				r.pendingRequests.Add(1)
			}
			s.scheduled = scheduled
			l.recorder.recordLatency("generator_lag", r.label, scheduled, 1)
			l.startSender(func() { l.submit(s, retries) })
			if readInterval > 0 && scheduled.After(nextRead) {
				nextRead = nextRead.Add(readInterval)
				l.pendingTasks.Go(func() { l.target.pollRun(r) })
			}
			if !isLastRun && serial > stream.PrecreatedRunCount && float64(r.WorkerCount-r.sentCount) < 2*stream.RecordsPerSecond+1 {
				createNextRun()
			}
		}
		complete := current
		l.pendingTasks.Go(func() {
			complete.pendingRequests.Wait()
			ctx, cancel := l.createDecisionContext()
			defer cancel()
			l.target.sealRun(ctx, complete, "seal")
		})
		retried := &run{RunSpec: complete.RunSpec, label: "retry"}
		retried.route.Store(complete.route.Load())
		for range stream.RetryCount {
			scheduled = scheduled.Add(drawInterval(1 / stream.RecordsPerSecond))
			time.Sleep(time.Until(scheduled))
			s := &submission{run: retried, workers: []int{random.IntN(retried.WorkerCount)}, scheduled: scheduled}
			retried.pendingRequests.Add(1)
			l.startSender(func() { l.submit(s, retries) })
		}
		l.pendingTasks.Go(retried.pendingRequests.Wait)
		if isLastRun {
			flushRetries()
			return nil
		}
		current = <-upcoming
		l.dashboard.addRun(current)
	}
}

func (l *load) drawWorkers(r *run, batchSize int, random *rand.Rand) []int {
	workers := make([]int, 0, batchSize)
	for len(workers) < batchSize && r.sentCount < r.WorkerCount {
		shardIndex, shardCount := l.plan.ShardIndex, l.plan.ShardCount
		if r.sentCount > 0 && random.Float64() < l.plan.DuplicateFraction {
			age := 1 + random.IntN(min(r.sentCount/shardCount, duplicateWindow))
			workers = append(workers, r.sentCount-age*shardCount+shardIndex)
		} else {
			workers = append(workers, r.sentCount+shardIndex)
			r.sentCount += shardCount
		}
	}
	return workers
}

// startSender queues task for a bounded pool of goroutines. With one goroutine for each late
// request, allocating and scanning their stacks would turn a short backlog into a stall.
func (l *load) startSender(task func()) {
	maxCount := int64(l.plan.ConnectionCount*len(l.plan.URLs) + spareSenderCount)
	if min(l.taskCount.Add(1), maxCount) > l.senderCount.Load() {
		l.senderCount.Add(1)
		go func() {
			for task := range l.tasks {
				task()
				l.taskCount.Add(-1)
			}
		}()
	}
	l.tasks <- task
}

// deliverWithClient makes one call, whose deadline includes the wait for a connection.
func (l *load) deliverWithClient(s *submission, start time.Time) error {
	c, timeout := l.clients[rand.IntN(len(l.clients))], toDuration(l.plan.AttemptTimeoutSeconds)
	if !l.plan.KeepAlive {
		c = newClient(l.network, l.recorder)
	}
	l.callSlots <- struct{}{}
	defer func() { <-l.callSlots }()
	if time.Since(start) < timeout-c.getMinRemainingTime(timeout) && c.deliver(s, start.Add(timeout)) {
		return nil
	}
	return errors.New("the client's timeout has passed")
}

// submit retries at once or, with IsSingleAttempt, leaves a failed submission to a later arrival.
func (l *load) submit(s *submission, retries *retryQueue) {
	label, scheduled := s.run.label, s.scheduled
	for attempt := 0; ; attempt++ {
		var deadline time.Time
		if l.plan.IsSingleAttempt && attempt == 0 {
			deadline = scheduled.Add(toDuration(l.plan.AttemptTimeoutSeconds))
		}
		var err error
		if l.plan.Client != "python" {
			err = l.network.send(s.run, s.workers, deadline)
		} else if attempt == 0 {
			err = l.deliverWithClient(s, scheduled)
		} else {
			err = l.deliverWithClient(s, time.Now())
		}
		if time.Since(scheduled).Seconds() > l.plan.MaxBacklogSeconds {
			l.isOverloaded.Store(true)
		}
		if err == nil {
			break
		}
		if l.plan.IsSingleAttempt && attempt == 0 {
			metric := "abandonment"
			if errors.Is(err, refusal("HTTP 429")) {
				metric = "refusal"
			}
			l.recorder.recordLatency(metric, label, scheduled, len(s.workers))
			if retries.push(s) {
				return
			}
		}
		l.recorder.handleFailure("submit", err, attempt, scheduled)
	}
	s.run.recordAcknowledgement(s)
	l.recorder.recordLatency("acknowledgement", label, scheduled, len(s.workers))
	s.run.pendingRequests.Done()
}

// retryQueue holds the failed submissions of one stream, until the end of its schedule.
type retryQueue struct {
	mutex       sync.Mutex
	submissions []*submission
	isClosed    bool
}

func (q *retryQueue) push(s *submission) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		q.submissions = append(q.submissions, s)
	}
	return !q.isClosed
}

func (q *retryQueue) pop() (s *submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.submissions) > 0 {
		s, q.submissions = q.submissions[0], q.submissions[1:]
	}
	return s
}

func (q *retryQueue) close() []*submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	return q.submissions
}
