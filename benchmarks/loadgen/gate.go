package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"time"
)

const (
	runIDPlaceholder    = "{run_id}"
	maxGateAttemptCount = 3
)

var decisionExitCodes = []int{0, 1, 3} // pass, fail, inconclusive

type gateOutput struct {
	ExitCode int             `json:"exit_code"`
	Report   json.RawMessage `json:"report"`
}

// runGate executes r.gateCommand until it prints a decision. The latency includes failed attempts.
// Once ctx has expired it returns nil, and the recorded latencies are lower bounds.
func runGate(ctx context.Context, r *run, recorder *recorder) *gateOutput {
	arguments := slices.Clone(r.gateCommand)
	arguments[slices.Index(arguments, runIDPlaceholder)] = r.RunID
	if ctx.Err() == nil {
		defer recorder.recordLatency("gate", r.label, time.Now(), 1)
	}
	defer recorder.recordLatency("decision", r.label, *r.lastAcknowledgement.Load(), 1)
	for attempt := 0; ; attempt++ {
		var stderr bytes.Buffer
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Stderr = &stderr
		stdout, err := command.Output()
		exitCode := command.ProcessState.ExitCode()
		if slices.Contains(decisionExitCodes, exitCode) && json.Valid(stdout) {
			return &gateOutput{exitCode, stdout}
		}
		if ctx.Err() != nil {
			recorder.recordLatency("timed_out_decision", r.label, *r.lastAcknowledgement.Load(), 1)
			return nil
		}
		if attempt+1 == maxGateAttemptCount {
			log.Fatalf("%q gave no decision in %d attempts: %v: %s", arguments, maxGateAttemptCount, err, &stderr)
		}
		recorder.handleFailure("gate", fmt.Errorf("exit code %d", exitCode), attempt, time.Now())
	}
}
