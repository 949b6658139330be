package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The defaults of src/forkline/client.
const (
	failoverDelay      = 100 * time.Millisecond
	overdueDelay       = time.Second
	retryAfter         = time.Second // what a node sends with 429
	recoveryInterval   = 500 * time.Millisecond
	recoveryTimeout    = 2 * time.Second
	relapseWindow      = 30 * time.Second
	rampTime           = 3 * time.Second
	callsPerClient     = 200
	handshakeRefill    = 10 * time.Second
	initialHandshakes  = 2
	maxBalance         = 32
	hedgesPerRequest   = 0.05
	maxLostRaces       = 2.5
	maxAttemptsPerCall = 3
)

// client follows the rules of the Python client for failover, hedges, probes, Retry-After and the
// budget of TLS handshakes. It omits the congestion windows.
type client struct {
	network          *network
	recorder         *recorder
	handshakingCount atomic.Int32

	mutex            sync.Mutex
	health           map[*endpoint]*nodeHealth
	unusualLatency   time.Duration // four times the smoothed latency; 0 before the first reply
	hedgeBalance     float64
	handshakeBalance int
	connectedAt      time.Time
}

type nodeHealth struct {
	attemptCount                   int // in flight
	isSuspected, isProbing         bool
	relapseCount                   int
	trafficFraction                float64 // of its share, until rampTime after clearedAt
	clearedAt                      time.Time
	lostRaces                      float64
	repliedAt, failedAt, nextProbe time.Time
}

type attempt struct {
	endpoint *endpoint
	sentAt   time.Time
	stage    atomic.Int32
	err      error
}

// call is the state of one submission.
type call struct {
	inFlight  []*attempt
	outcomes  chan *attempt
	isRefused bool // a node has answered 429 in this round
}

func newClient(n *network, r *recorder) *client {
	return &client{network: n, recorder: r, health: map[*endpoint]*nodeHealth{},
		hedgeBalance: maxBalance, handshakeBalance: initialHandshakes, connectedAt: time.Now()}
}

// deliver sends s in rounds over the nodes, and returns whether one acknowledged it before deadline.
func (c *client) deliver(s *submission, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	state := &call{outcomes: make(chan *attempt, maxAttemptsPerCall)}
	for round := 0; ctx.Err() == nil; round++ {
		state.isRefused = false
		for _, e := range c.orderEndpoints(s.run.route.Load().endpoints) {
			isBusy := slices.ContainsFunc(state.inFlight, func(a *attempt) bool { return a.endpoint == e })
			if ctx.Err() != nil || state.isRefused || isBusy || len(state.inFlight) == maxAttemptsPerCall ||
				len(state.inFlight) > 0 && !c.canAffordHedge(e) {
				continue
			}
			if len(state.inFlight) > 0 {
				c.recorder.recordLatency("hedge", s.run.label, s.scheduled, 1)
			}
			a := &attempt{endpoint: e, sentAt: time.Now()}
			state.inFlight = append(state.inFlight, a)
			c.countAttempts(e, 1)
			go func() {
				defer c.countAttempts(e, -1)
				a.err = c.sendRequest(ctx, a, func(conn *connection) error { return c.network.submitRecords(conn, s.run, s.workers) })
				state.outcomes <- a
			}()
			// The time for which the generator itself is late says nothing about the node.
			for elapsed := time.Duration(0); ctx.Err() == nil; {
				interval := max(failoverDelay, elapsed/4) / 2
				if elapsed += interval; c.collectReply(ctx, state, interval) {
					return true
				} else if !slices.Contains(state.inFlight, a) || c.shouldHedge(a, elapsed) {
					break
				}
			}
		}
		backoff := rand.N(min(50*time.Millisecond<<min(round, 16), 2*time.Second))
		if state.isRefused {
			backoff += retryAfter + rand.N(retryAfter)
		}
		for resumeAt := time.Now().Add(backoff); ctx.Err() == nil && time.Now().Before(resumeAt); {
			if c.collectReply(ctx, state, time.Until(resumeAt)) {
				return true
			}
		}
	}
	return false
}

// getMinRemainingTime returns how long before its deadline a call must leave the client's queue.
func (c *client) getMinRemainingTime(timeout time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(max(c.unusualLatency, failoverDelay/2), timeout/4)
}

// collectReply waits for the end of one attempt, and returns whether it has succeeded.
func (c *client) collectReply(ctx context.Context, state *call, timeout time.Duration) bool {
	var a *attempt
	select {
	case a = <-state.outcomes:
	case <-time.After(timeout):
		return false
	case <-ctx.Done():
		return false
	}
	state.inFlight = slices.DeleteFunc(state.inFlight, func(other *attempt) bool { return other == a })
	if a.err != nil && ctx.Err() != nil {
		return false
	} else if a.err != nil {
		c.recorder.countError("submit", a.err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRefused := errors.Is(a.err, refusal("HTTP 429"))
	state.isRefused = state.isRefused || isRefused
	c.health[a.endpoint].recordOutcome(a.err == nil || isRefused, a.sentAt)
	if a.err != nil {
		return false
	}
	c.hedgeBalance = min(c.hedgeBalance+hedgesPerRequest, maxBalance)
	for _, other := range state.inFlight {
		if health := c.health[other.endpoint]; other.sentAt.Before(a.sentAt) {
			c.hedgeBalance = min(c.hedgeBalance+1, maxBalance)
			if health.repliedAt.After(other.sentAt) {
				continue
			} else if health.lostRaces++; health.lostRaces > maxLostRaces || health.isRampingUp() {
				health.recordOutcome(false, other.sentAt)
			}
		}
	}
	if sample := 4 * time.Since(a.sentAt); c.unusualLatency == 0 {
		c.unusualLatency = sample
	} else {
		c.unusualLatency += (sample - c.unusualLatency) / 20
	}
	return true
}

func (h *nodeHealth) recordOutcome(isReply bool, sentAt time.Time) {
	now := time.Now()
	if isReply {
		h.repliedAt, h.lostRaces = now, 0.98*h.lostRaces
		h.trafficFraction = min(1.05*h.trafficFraction, 1)
		if h.isSuspected && sentAt.After(h.failedAt) {
			h.isSuspected, h.lostRaces, h.clearedAt, h.trafficFraction = false, 0, now, 1.0/16
		}
	} else if h.failedAt = now; !h.isSuspected {
		if h.relapseCount = min(h.relapseCount+1, 5); now.Sub(h.clearedAt) >= relapseWindow {
			h.relapseCount = 0
		}
		h.isSuspected, h.nextProbe = true, now.Add(recoveryInterval<<h.relapseCount)
	}
}

func (h *nodeHealth) isRampingUp() bool {
	return h.trafficFraction < 1 && time.Since(h.clearedAt) < rampTime
}

// orderEndpoints returns the endpoints in a random order with the suspects last, and probes those.
func (c *client) orderEndpoints(endpoints []*endpoint) []*endpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var healthy, rampingUp, suspected []*endpoint
	for _, index := range rand.Perm(len(endpoints)) {
		e := endpoints[index]
		if c.health[e] == nil {
			c.health[e] = &nodeHealth{}
		}
		if health := c.health[e]; !health.isSuspected && health.isRampingUp() && rand.Float64() > health.trafficFraction {
			rampingUp = append(rampingUp, e)
		} else if !health.isSuspected {
			healthy = append(healthy, e)
		} else if suspected = append(suspected, e); time.Now().After(health.nextProbe) {
			health.nextProbe = time.Now().Add(recoveryInterval)
			c.startProbe(e, "/readyz", recoveryTimeout)
		}
	}
	slices.SortStableFunc(healthy, func(a, b *endpoint) int { return c.health[a].attemptCount - c.health[b].attemptCount })
	return slices.Concat(healthy, rampingUp, suspected)
}

func (c *client) countAttempts(e *endpoint, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health[e].attemptCount += count
}

func (c *client) shouldHedge(a *attempt, elapsed time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	health, stage := c.health[a.endpoint], a.stage.Load()
	if health.isSuspected && health.failedAt.After(a.sentAt) ||
		health.repliedAt.Before(a.sentAt) && (stage == stageConnecting && elapsed >= failoverDelay ||
			stage == stageHandshaking && elapsed >= 3*failoverDelay) {
		return true
	}
	if elapsed >= c.unusualLatency && (c.unusualLatency > 0 || elapsed >= 3*failoverDelay) {
		if elapsed >= overdueDelay {
			return true
		} else if c.hedgeBalance >= 1 {
			c.hedgeBalance--
			return true
		}
	}
	if timeout := max(failoverDelay, elapsed/4); min(elapsed, time.Since(health.repliedAt)) >= timeout {
		c.startProbe(a.endpoint, "/healthz", timeout)
	}
	return false
}

// startProbe requests path in the background, unless a probe is in flight. The caller holds the mutex.
func (c *client) startProbe(e *endpoint, path string, timeout time.Duration) {
	health := c.health[e]
	if health.isProbing || !c.hasHandshakes(e, 2) {
		return
	}
	health.isProbing = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		a := &attempt{endpoint: e, sentAt: time.Now()}
		err := c.sendRequest(ctx, a, func(conn *connection) error { return c.network.protocol.probe(conn, path) })
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if health.isProbing = false; err == nil || health.repliedAt.Before(a.sentAt) {
			health.recordOutcome(err == nil, a.sentAt)
			e.updateHealth(err) // for creations, reads and seals
		}
	}()
}

func (c *client) canAffordHedge(e *endpoint) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasHandshakes(e, 1)
}

func (c *client) hasHandshakes(e *endpoint, count int) bool {
	refillCount := int(time.Since(c.connectedAt) / handshakeRefill)
	return e.url.Scheme != "https" || c.network.plan.KeepAlive || max(c.handshakeBalance, 0)+refillCount >= count
}

// sendRequest runs exchange on a connection, and accounts for its handshake.
func (c *client) sendRequest(ctx context.Context, a *attempt, exchange func(*connection) error) error {
	addHandshakes := func(count int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.handshakeBalance, c.connectedAt = c.handshakeBalance+count, a.sentAt
	}
	err := c.network.useConnection(ctx, a.endpoint, exchange, func(stage int32) {
		if previous := a.stage.Swap(stage); stage == stageHandshaking {
			addHandshakes(-1)
			c.handshakingCount.Add(1)
		} else if previous == stageHandshaking {
			c.recorder.recordLatency("handshake", "", a.sentAt, 1)
			if time.Since(a.sentAt) < failoverDelay && c.handshakingCount.Load() == 1 {
				addHandshakes(3)
			}
			c.handshakingCount.Add(-1)
		}
	})
	if a.stage.Load() == stageHandshaking {
		if c.handshakingCount.Add(-1); ctx.Err() == nil { // A connection that the node resets is free.
			addHandshakes(1)
		}
	}
	return err
}
