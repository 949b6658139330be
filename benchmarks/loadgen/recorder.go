package main

import (
	"errors"
	"log"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// Bucket b of a histogram counts latencies of at most bucketRatio^b microseconds.
const bucketRatio = 1.01

type seriesKey struct {
	metric, label string
	second        int
}

// series holds the operations of one metric and label in one second of the load.
type series struct {
	Metric         string      `json:"metric"`
	Label          string      `json:"label"`
	Second         int         `json:"second"`
	Histogram      map[int]int `json:"histogram"`       // of those scheduled in this second
	CompletedCount int         `json:"completed_count"` // of those completed in this second
}

type recorder struct {
	start               time.Time
	mutex               sync.Mutex
	series              map[seriesKey]*series
	errorCounts         map[string]int
	lastAcknowledgement time.Time
	longestStall        time.Duration
}

func newRecorder() *recorder {
	return &recorder{series: map[seriesKey]*series{}, errorCounts: map[string]int{}}
}

func (r *recorder) getSeries(metric, label string, moment time.Time) *series {
	key := seriesKey{metric, label, int(moment.Sub(r.start) / time.Second)}
	entry := r.series[key]
	if entry == nil {
		entry = &series{Metric: metric, Label: label, Second: key.second, Histogram: map[int]int{}}
		r.series[key] = entry
	}
	return entry
}

func (r *recorder) recordLatency(metric, label string, scheduled time.Time, count int) {
	now := time.Now()
	microseconds := max(1, float64(now.Sub(scheduled).Microseconds()))
	bucket := int(math.Ceil(math.Log(microseconds) / math.Log(bucketRatio)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSeries(metric, label, scheduled).Histogram[bucket] += count
	r.getSeries(metric, label, now).CompletedCount += count
	if metric == "acknowledgement" && now.After(r.lastAcknowledgement) {
		if !r.lastAcknowledgement.IsZero() {
			r.longestStall = max(r.longestStall, now.Sub(r.lastAcknowledgement))
		}
		r.lastAcknowledgement = now
	}
}

// handleFailure counts a failed attempt and backs off. The first retry is immediate.
func (r *recorder) handleFailure(operation string, err error, attempt int, start time.Time) {
	if time.Since(start) > retryTimeout {
		log.Fatalf("%s still fails after %v: %v", operation, retryTimeout, err)
	}
	r.countError(operation, err)
	if attempt > 0 {
		time.Sleep(rand.N(10 * time.Millisecond << min(attempt, 7)))
	}
}

func (r *recorder) countError(operation string, err error) {
	// The wrappers name addresses and runs, which would make every message distinct.
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	r.mutex.Lock()
	r.errorCounts[operation+": "+err.Error()]++
	r.mutex.Unlock()
}

func (r *recorder) buildReport(isOverloaded bool) map[string]any {
	allSeries := make([]*series, 0, len(r.series))
	for _, entry := range r.series {
		allSeries = append(allSeries, entry)
	}
	return map[string]any{
		"series":                allSeries,
		"error_counts":          r.errorCounts,
		"longest_stall_seconds": r.longestStall.Seconds(),
		"is_overloaded":         isOverloaded,
	}
}
