package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	probeInterval   = time.Second
	dialConcurrency = 16 // for each endpoint, before the load
)

// wireProtocol encodes submissions. A connection carries one request at a time.
type wireProtocol interface {
	startSession(c *connection) error
	keepOpen(c *connection) error
	appendRequest(buffer []byte, spec *RunSpec, workers []int) []byte
	readReply(reader *bufio.Reader, r *run) error
}

// refusal is a complete reply that asks for a retry. The connection and the node are healthy.
type refusal string

func (r refusal) Error() string { return string(r) }

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// endpoint is one node. After a connection failure it gets one request every probeInterval.
type endpoint struct {
	url             *url.URL
	connections     chan *connection // idle ones, in FIFO order; Conn is nil when disconnected
	unusedCount     atomic.Int64     // connections that ConnectsOnDemand has yet to add
	nextProbe       atomic.Int64     // Unix nanoseconds; 0 while the node is healthy
	pinnedTLSConfig atomic.Pointer[tls.Config]
}

// route holds the nodes that take a run's records, and the Forkline-Urls header that named them.
type route struct {
	header    string
	endpoints []*endpoint
}

type network struct {
	plan      *Plan
	protocol  wireProtocol
	tlsConfig *tls.Config
	buffers   sync.Pool
	mutex     sync.Mutex
	endpoints map[string]*endpoint
}

func newNetwork(plan *Plan) *network {
	// No session cache: every sandbox makes a full handshake.
	tlsConfig := &tls.Config{CurvePreferences: []tls.CurveID{tls.X25519}}
	if plan.CAFile != "" {
		certificates, err := os.ReadFile(plan.CAFile)
		exitOnError(err)
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			log.Fatalf("ca_file %q holds no PEM certificate", plan.CAFile)
		}
	}
	n := &network{plan: plan, tlsConfig: tlsConfig, endpoints: map[string]*endpoint{}}
	n.buffers.New = func() any { return new([]byte) }
	return n
}

// getEndpoints returns the endpoints of urls, or of the plan's URLs if none of urls is allowed.
func (n *network) getEndpoints(urls []string) (endpoints []*endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, candidates := range [][]string{urls, n.plan.URLs} {
		for _, address := range candidates {
			if slices.Contains(n.plan.ExcludedURLs, address) {
				continue
			}
			if n.endpoints[address] == nil {
				n.endpoints[address] = n.newEndpoint(address)
			}
			endpoints = append(endpoints, n.endpoints[address])
		}
		if len(endpoints) > 0 {
			break
		}
	}
	return endpoints
}

// followMove sends the run's later requests to the URLs in header.
func (n *network) followMove(r *run, header []byte) {
	if r.route.Load().header != string(header) {
		r.route.Store(&route{string(header), n.getEndpoints(strings.Split(string(header), ","))})
	}
}

func (n *network) newEndpoint(address string) *endpoint {
	parsed, err := url.Parse(address)
	exitOnError(err)
	e := &endpoint{url: parsed, connections: make(chan *connection, n.plan.ConnectionCount)}
	if n.plan.ConnectsOnDemand {
		e.unusedCount.Store(int64(n.plan.ConnectionCount))
		return e
	}
	for range n.plan.ConnectionCount {
		e.connections <- &connection{reader: bufio.NewReader(nil)}
	}
	return e
}

func (e *endpoint) acquireConnection() *connection {
	if len(e.connections) == 0 && e.unusedCount.Add(-1) >= 0 {
		return &connection{reader: bufio.NewReader(nil)}
	}
	return <-e.connections
}

// openConnections connects to the endpoints known so far. Others connect at their first use.
func (n *network) openConnections() {
	var dialers sync.WaitGroup
	for _, e := range n.endpoints {
		unopened := make(chan *connection, n.plan.ConnectionCount)
		for range n.plan.ConnectionCount {
			unopened <- <-e.connections
		}
		close(unopened)
		for range dialConcurrency {
			dialers.Go(func() {
				for c := range unopened {
					// After a failure, the first request on c connects again and is counted.
					if n.connect(e, c) == nil {
						exitOnError(c.SetDeadline(time.Now().Add(toDuration(n.plan.AttemptTimeoutSeconds))))
						_ = n.protocol.keepOpen(c)
					}
					e.connections <- c
				}
			})
		}
	}
	dialers.Wait()
}

func chooseEndpoint(endpoints []*endpoint) *endpoint {
	for range 4 * len(endpoints) {
		e := endpoints[rand.IntN(len(endpoints))]
		nextProbe := e.nextProbe.Load()
		if nextProbe == 0 {
			return e
		}
		now := time.Now().UnixNano()
		if now > nextProbe && e.nextProbe.CompareAndSwap(nextProbe, now+int64(probeInterval)) {
			return e
		}
	}
	return endpoints[rand.IntN(len(endpoints))]
}

func (e *endpoint) updateHealth(err error) {
	if err != nil && !errors.As(err, new(refusal)) {
		e.nextProbe.Store(time.Now().Add(probeInterval).UnixNano())
	} else if e.nextProbe.Load() != 0 {
		e.nextProbe.Store(0)
	}
}

// cancelOnFailure ends a request with a long timeout once submissions find its node unresponsive.
func (e *endpoint) cancelOnFailure(ctx context.Context, cancel context.CancelFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(50 * time.Millisecond):
			if e.nextProbe.Load() > time.Now().UnixNano() {
				cancel()
			}
		}
	}
}

// disableLinger avoids TIME_WAIT: one generator stands for many hosts and would run out of ports.
func disableLinger(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		exitOnError(syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}))
	})
}

// dialTLS verifies a node's chain once and then requires the same certificate. That saves the
// generator a signature check in each handshake, and changes nothing for the node.
func (n *network) dialTLS(dialer *net.Dialer, e *endpoint) (net.Conn, error) {
	config := e.pinnedTLSConfig.Load()
	if config != nil {
		return tls.DialWithDialer(dialer, "tcp", e.url.Host, config)
	}
	socket, err := tls.DialWithDialer(dialer, "tcp", e.url.Host, n.tlsConfig)
	if err != nil {
		return nil, err
	}
	certificate := socket.ConnectionState().PeerCertificates[0]
	config = n.tlsConfig.Clone()
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !certificate.Equal(state.PeerCertificates[0]) {
			e.pinnedTLSConfig.Store(nil)
			return errors.New("the node's certificate changed")
		}
		return nil
	}
	e.pinnedTLSConfig.Store(config)
	return socket, nil
}

func (n *network) connect(e *endpoint, c *connection) (err error) {
	dialer := &net.Dialer{Timeout: toDuration(n.plan.AttemptTimeoutSeconds), KeepAlive: -1, Control: disableLinger}
	var socket net.Conn
	if e.url.Scheme == "https" {
		socket, err = n.dialTLS(dialer, e)
	} else {
		socket, err = dialer.Dial("tcp", e.url.Host)
	}
	if err != nil {
		return err
	}
	c.Conn = socket
	c.reader.Reset(socket)
	return n.protocol.startSession(c)
}

func (n *network) exchange(e *endpoint, c *connection, r *run, workers []int, deadline time.Time) error {
	if c.Conn == nil {
		if err := n.connect(e, c); err != nil {
			return err
		}
	}
	if deadline.IsZero() {
		deadline = time.Now().Add(toDuration(n.plan.AttemptTimeoutSeconds))
	}
	exitOnError(c.SetDeadline(deadline))
	buffer := n.buffers.Get().(*[]byte)
	*buffer = n.protocol.appendRequest((*buffer)[:0], &r.RunSpec, workers)
	_, err := c.Write(*buffer)
	n.buffers.Put(buffer)
	if err != nil {
		return err
	}
	return n.protocol.readReply(c.reader, r)
}

// send makes one attempt to submit the records of workers. A client that gives up at a deadline
// that is not zero also counts the wait for a connection, and does not conclude that the node failed.
func (n *network) send(r *run, workers []int, deadline time.Time) error {
	endpoints := r.route.Load().endpoints
	e := chooseEndpoint(endpoints)
	wasHealthy := e.nextProbe.Load() == 0
	c := e.acquireConnection()
	defer func() { e.connections <- c }()
	if wasHealthy && e.nextProbe.Load() != 0 && len(endpoints) > 1 {
		return errors.New("node failed while the request was queued")
	}
	if !deadline.IsZero() && time.Now().After(deadline) {
		return os.ErrDeadlineExceeded
	}
	err := n.exchange(e, c, r, workers, deadline)
	if deadline.IsZero() {
		e.updateHealth(err)
	}
	if c.Conn != nil && (!n.plan.KeepAlive || err != nil && !errors.As(err, new(refusal))) {
		c.Close()
		c.Conn = nil
	}
	return err
}
