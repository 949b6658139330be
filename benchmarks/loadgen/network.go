package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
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
	probeInterval           = time.Second
	dialConcurrency         = 16              // for each endpoint, before the load
	connectTimeout          = 5 * time.Second // of the Python client, without the TLS handshake
	maxIdleTime             = time.Minute     // likewise
	reservedDescriptorCount = 1 << 14
	ipBindAddressNoPort     = 24 // <linux/in.h>
)

// The progress of an attempt.
const (
	stageConnecting int32 = iota
	stageHandshaking
	stageSent
)

// wireProtocol encodes submissions. A connection carries one request at a time.
type wireProtocol interface {
	startSession(c *connection) error
	probe(c *connection, path string) error
	appendRequest(buffer []byte, spec *RunSpec, workers []int) []byte
	readReply(reader *bufio.Reader, r *run) error
}

// refusal is a complete reply that asks for a retry. The connection and the node are healthy.
type refusal string

func (r refusal) Error() string { return string(r) }

type connection struct {
	net.Conn
	reader     *bufio.Reader
	resetCount int64 // of its endpoint when it connected
	idleSince  time.Time
}

// endpoint is one node. After a connection failure it gets one request every probeInterval.
type endpoint struct {
	url             *url.URL
	connections     chan *connection // idle ones, in FIFO order; Conn is nil when disconnected
	unusedCount     atomic.Int64     // connections that ConnectsOnDemand has yet to add
	nextProbe       atomic.Int64     // Unix nanoseconds; 0 while the node is healthy
	resetCount      atomic.Int64     // connections that the node has ended; older idle ones are stale
	mutex           sync.Mutex
	idleStack       []*connection // replaces connections if Plan.Client is "python"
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
	// Grow the descriptor table now. Each doubling blocks new connections for about 30 ms.
	if syscall.Dup3(syscall.Stderr, reservedDescriptorCount, 0) == nil {
		syscall.Close(reservedDescriptorCount)
	}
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
	c := <-e.connections
	// A client sees the end of its idle connections. Otherwise each would fail one more probe.
	if c.resetCount != e.resetCount.Load() {
		c.disconnect()
	}
	return c
}

// popIdleConnection returns the most recently used connection, or else a disconnected one.
func (e *endpoint) popIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idleStack) == 0 {
		return &connection{reader: bufio.NewReader(nil)}
	}
	c := e.idleStack[len(e.idleStack)-1]
	e.idleStack = e.idleStack[:len(e.idleStack)-1]
	if c.resetCount != e.resetCount.Load() || time.Since(c.idleSince) > maxIdleTime {
		c.disconnect()
	}
	return c
}

func (e *endpoint) pushIdleConnection(c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c.idleSince, e.idleStack = time.Now(), append(e.idleStack, c)
}

func (c *connection) disconnect() {
	if c.Conn != nil {
		c.Close()
		c.Conn = nil
	}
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
					if n.connectWithTimeout(e, c) == nil {
						exitOnError(c.SetDeadline(time.Now().Add(toDuration(n.plan.AttemptTimeoutSeconds))))
						_ = n.protocol.probe(c, "/healthz") // A node soon closes a connection without a request.
						exitOnError(c.SetDeadline(time.Time{}))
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

// prepareSocket saves ports, because one generator stands for many hosts. It avoids TIME_WAIT, and
// lets a socket with a source address share its port with connections to other destinations.
func prepareSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		exitOnError(syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}))
		exitOnError(syscall.SetsockoptInt(int(fd), syscall.SOL_IP, ipBindAddressNoPort, 1))
	})
}

// startTLS verifies a node's chain once and then requires the same certificate. That saves the
// generator a signature check in each handshake, and changes nothing for the node.
func (n *network) startTLS(ctx context.Context, socket net.Conn, e *endpoint) (net.Conn, error) {
	if config := e.pinnedTLSConfig.Load(); config != nil {
		session := tls.Client(socket, config)
		return session, session.HandshakeContext(ctx)
	}
	config := n.tlsConfig.Clone()
	config.ServerName = e.url.Hostname()
	session := tls.Client(socket, config)
	if err := session.HandshakeContext(ctx); err != nil {
		return session, err
	}
	certificate := session.ConnectionState().PeerCertificates[0]
	config = config.Clone()
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !certificate.Equal(state.PeerCertificates[0]) {
			e.pinnedTLSConfig.Store(nil)
			return errors.New("the node's certificate changed")
		}
		return nil
	}
	e.pinnedTLSConfig.Store(config)
	return session, nil
}

func (n *network) connect(ctx context.Context, e *endpoint, c *connection, setStage func(int32)) error {
	dialer := &net.Dialer{KeepAlive: -1, Control: prepareSocket}
	if n.plan.Client == "python" {
		dialer.Timeout = connectTimeout
		if e.url.Hostname() == "127.0.0.1" { // One source address has ports for 28,000 connections.
			dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+rand.IntN(250)))}
		}
	}
	socket, err := dialer.DialContext(ctx, "tcp", e.url.Host)
	if err != nil {
		return err
	}
	if e.url.Scheme == "https" {
		setStage(stageHandshaking)
		if socket, err = n.startTLS(ctx, socket, e); err != nil {
			socket.Close()
			return err
		}
	}
	c.Conn, c.resetCount = socket, e.resetCount.Load()
	c.reader.Reset(socket)
	return n.protocol.startSession(c)
}

func (n *network) connectWithTimeout(e *endpoint, c *connection) error {
	ctx, cancel := context.WithTimeout(context.Background(), toDuration(n.plan.AttemptTimeoutSeconds))
	defer cancel()
	return n.connect(ctx, e, c, func(int32) {})
}

func (n *network) submitRecords(c *connection, r *run, workers []int) error {
	buffer := n.buffers.Get().(*[]byte)
	*buffer = n.protocol.appendRequest((*buffer)[:0], &r.RunSpec, workers)
	_, err := c.Write(*buffer)
	n.buffers.Put(buffer)
	if err != nil {
		return err
	}
	return n.protocol.readReply(c.reader, r)
}

func (n *network) exchange(e *endpoint, c *connection, r *run, workers []int, deadline time.Time) error {
	if c.Conn == nil {
		if err := n.connectWithTimeout(e, c); err != nil {
			return err
		}
	}
	if deadline.IsZero() {
		deadline = time.Now().Add(toDuration(n.plan.AttemptTimeoutSeconds))
	}
	exitOnError(c.SetDeadline(deadline))
	return n.submitRecords(c, r, workers)
}

// useConnection runs exchange on a connection to e. The end of ctx closes that connection.
func (n *network) useConnection(ctx context.Context, e *endpoint, exchange func(*connection) error, setStage func(int32)) error {
	c := e.popIdleConnection()
	defer e.pushIdleConnection(c)
	if c.Conn == nil {
		if err := n.connect(ctx, e, c, setStage); err != nil {
			return err
		}
	}
	setStage(stageSent)
	socket := c.Conn
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	err := exchange(c)
	if !stopClosing() {
		c.disconnect()
	}
	n.finishExchange(e, c, err)
	return err
}

func (n *network) finishExchange(e *endpoint, c *connection, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		e.resetCount.Add(1)
	}
	if !n.plan.KeepAlive || err != nil && !errors.As(err, new(refusal)) {
		c.disconnect()
	}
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
	n.finishExchange(e, c, err)
	return err
}
