package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	contentLengthWidth = 10
	shardDelay         = 500 * time.Millisecond // the first shard waits this long for the others to finish
)

// forkline submits with minimal HTTP/1.1 framing and uses net/http for the other requests.
type forkline struct {
	headers   string
	token     string
	signer    *tokenSigner
	client    *http.Client
	network   *network
	recorder  *recorder
	dashboard *dashboard // nil without Plan.ReadsPerSecond
}

func newForkline(plan *Plan, network *network, recorder *recorder) *forkline {
	headers := "Host: forkline\r\n"
	signer := newTokenSigner(plan)
	if plan.Token != "" && signer == nil {
		headers += "Authorization: Bearer " + plan.Token + "\r\n"
	}
	if !plan.KeepAlive {
		headers += "Connection: close\r\n"
	}
	transport := &http.Transport{TLSClientConfig: network.tlsConfig, MaxIdleConnsPerHost: 64}
	client := &http.Client{Transport: transport, Timeout: 150 * time.Second}
	f := &forkline{headers, plan.Token, signer, client, network, recorder, nil}
	if plan.ReadsPerSecond > 0 {
		f.dashboard = newDashboard(f)
	}
	return f
}

func (*forkline) startSession(*connection) error { return nil }

func (f *forkline) probe(c *connection, path string) error {
	if _, err := io.WriteString(c, "GET "+path+" HTTP/1.1\r\nHost: forkline\r\n\r\n"); err != nil {
		return err
	}
	return f.readReply(c.reader, nil)
}

func (f *forkline) appendRequest(buffer []byte, spec *RunSpec, workers []int) []byte {
	buffer = append(append(buffer, "POST /v1/runs/"...), spec.RunID...)
	buffer = append(append(buffer, "/records HTTP/1.1\r\n"...), f.headers...)
	if f.signer != nil {
		buffer = f.signer.appendToken(append(buffer, "Authorization: Bearer "...), spec.RunID, workers[0])
		buffer = append(buffer, "\r\n"...)
	}
	if len(workers) == 1 {
		buffer = append(buffer, "Content-Type: application/json\r\n"...)
	} else {
		buffer = append(buffer, "Content-Type: application/x-ndjson\r\n"...)
	}
	if f.network.plan.IsChunked {
		return appendChunkedBody(buffer, spec, workers)
	}
	buffer = append(buffer, "Content-Length:           \r\n\r\n"...)
	bodyStart := len(buffer)
	for _, worker := range workers {
		buffer = appendJSONRecord(buffer, spec, worker)
	}
	length := strconv.AppendInt(make([]byte, 0, contentLengthWidth), int64(len(buffer)-bodyStart), 10)
	copy(buffer[bodyStart-len("\r\n\r\n")-len(length):], length)
	return buffer
}

// appendChunkedBody sends each record as one chunk.
func appendChunkedBody(buffer []byte, spec *RunSpec, workers []int) []byte {
	buffer = append(buffer, "Transfer-Encoding: chunked\r\n\r\n"...)
	for _, worker := range workers {
		buffer = append(buffer, "000000\r\n"...)
		start := len(buffer)
		buffer = appendJSONRecord(buffer, spec, worker)
		size := strconv.AppendInt(make([]byte, 0, contentLengthWidth), int64(len(buffer)-start), 16)
		copy(buffer[start-len("\r\n")-len(size):], size)
		buffer = append(buffer, "\r\n"...)
	}
	return append(buffer, "0\r\n\r\n"...)
}

func (f *forkline) readReply(reader *bufio.Reader, r *run) error {
	status, contentLength := 0, 0
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return err
		}
		name, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		if len(name) == 0 {
			break
		} else if status == 0 {
			status, err = strconv.Atoi(string(value[:3]))
		} else if bytes.EqualFold(name, []byte("content-length:")) {
			contentLength, err = strconv.Atoi(string(value))
		} else if bytes.EqualFold(name, []byte("forkline-urls:")) && f.network.plan.Routing == "follow" {
			f.network.followMove(r, value)
		}
		exitOnError(err)
	}
	if status == http.StatusOK {
		_, err := reader.Discard(contentLength)
		return err
	}
	body := make([]byte, contentLength)
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	if bytes.Contains(body, []byte(`"is_catching_up":true`)) { // of /readyz; the node can serve
		return nil
	}
	return checkStatus(status, body)
}

// checkStatus exits on a status that a retry cannot change.
func checkStatus(status int, body []byte) error {
	switch status {
	case http.StatusOK, http.StatusCreated:
		return nil
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return refusal("HTTP " + strconv.Itoa(status))
	}
	log.Fatalf("unexpected HTTP status %d: %s", status, body)
	return nil
}

func (f *forkline) requestOnce(ctx context.Context, e *endpoint, method, path, query, body string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go e.cancelOnFailure(ctx, cancel)
	address := e.url.JoinPath("v1/runs", path)
	address.RawQuery = query
	request, err := http.NewRequestWithContext(ctx, method, address.String(), strings.NewReader(body))
	exitOnError(err)
	request.Header.Set("Content-Type", "application/json")
	if f.token != "" {
		request.Header.Set("Authorization", "Bearer "+f.token)
	}
	response, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if f.network.plan.ShardCount > 1 && bytes.Contains(reply, []byte(`"run_incomplete"`)) {
		time.Sleep(shardDelay)
		return nil, refusal("another shard is still sending")
	}
	return reply, checkStatus(response.StatusCode, reply)
}

// request retries until it succeeds and decodes the reply into document, or until ctx expires.
func (f *forkline) request(ctx context.Context, endpoints []*endpoint, method, path, body string, document any) bool {
	start := time.Now()
	for attempt := 0; ; attempt++ {
		reply, err := f.requestOnce(ctx, chooseEndpoint(endpoints), method, path, "", body)
		if err == nil {
			exitOnError(json.Unmarshal(reply, document))
			return true
		} else if ctx.Err() != nil {
			return false
		}
		f.recorder.handleFailure(method, err, attempt, start)
	}
}

func (f *forkline) createRun(spec *RunSpec) []string {
	var info struct{ URLs []string }
	f.request(context.Background(), f.network.getEndpoints(nil), http.MethodPut, spec.RunID, spec.buildConfig(), &info)
	if f.network.plan.Routing == "any" {
		return nil
	}
	return info.URLs
}

func (f *forkline) pollRun(r *run) {
	var result struct {
		RecordCount int64 `json:"record_count"`
	}
	start, acknowledgedCount := time.Now(), r.acknowledgedCount.Load()
	f.request(context.Background(), r.route.Load().endpoints, http.MethodGet, r.RunID+"/result", "", &result)
	f.recorder.recordLatency("read", r.label, start, 1)
	if result.RecordCount < acknowledgedCount {
		log.Fatalf("a read of %s has record_count %d, but %d records were acknowledged before it",
			r.RunID, result.RecordCount, acknowledgedCount)
	}
}

func (f *forkline) sealRun(ctx context.Context, r *run, metric string) {
	if f.network.plan.ShardIndex > 0 {
		return
	} else if f.network.plan.ShardCount > 1 {
		time.Sleep(shardDelay)
	}
	var result json.RawMessage
	start := time.Now()
	isTruncated := r.sentCount < r.WorkerCount
	body := fmt.Sprintf(`{"allow_incomplete":%t}`, isTruncated || r.evaluationRun != nil && r.evaluationRun.hasMissingWorkers)
	isSealed := f.request(ctx, r.route.Load().endpoints, http.MethodPost, r.RunID+"/seal", body, &result)
	f.recorder.recordLatency(metric, r.label, start, 1)
	if isSealed {
		f.dashboard.markSealed(r)
	} else {
		f.recorder.recordLatency("timed_out_"+metric, r.label, start, 1)
	}
	event := map[string]any{"spec": r.getSentSpec(), "result": result}
	if len(r.gateCommand) > 0 && !isTruncated {
		event["gate"] = runGate(ctx, r, f.recorder)
	}
	if isSealed {
		emitEvent("sealed", event)
	}
}
