// Package plate implements the plate-read kernel.
//
// A search of bounded size decides the text, so the text does not depend on the cost. The rest of
// the budget measures the confidence: how often the glyphs still match under random misalignment.
package plate

import (
	"context"
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/iso6346"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Values of Result.Status.
const (
	StatusRead       = "read"
	StatusUnreadable = "unreadable"
)

const maxPlaneSide = 1024

// Result is the output of plate-read.
type Result struct {
	Status string `json:"status"`
	Text   string `json:"text,omitempty"`
	// CheckDigit is "valid" or "invalid" for an ISO 6346 container number, and otherwise empty.
	CheckDigit string         `json:"check_digit,omitempty"`
	Region     *raster.Region `json:"region,omitempty"`
	Reason     string         `json:"reason,omitempty"`
	// Confidence is the percentage of misaligned trials in which the least stable glyph matched.
	Confidence *int64 `json:"confidence,omitempty"`
	// GlyphHitsPerMillion is, for an unreadable image, the rate at which random windows match a glyph.
	GlyphHitsPerMillion *int64 `json:"glyph_hits_per_million,omitempty"`
	work.Summary
}

// CountRequiredUnits returns the least budget with which Run gives a stable result.
func CountRequiredUnits(header raster.Header) int64 {
	const (
		searchUnitsPerPixel = 20
		matchingUnits       = 20 * work.UnitsPerMs
	)
	return header.DecodeUnits + int64(header.CountPlanePixels(maxPlaneSide))*searchUnitsPerPixel + matchingUnits
}

// Run reads the image that header describes, using the whole budget of meter.
func Run(ctx context.Context, meter *work.Meter, header raster.Header, input []byte) (Result, error) {
	plane, err := header.Decode(ctx, input, maxPlaneSide)
	if err != nil {
		return Result{}, err
	}
	meter.Charge(header.DecodeUnits)
	candidates, layers, err := findCandidates(ctx, meter, plane)
	if err != nil {
		return Result{}, err
	}
	line, reason := selectCandidate(candidates, layers)
	if reason == "" {
		reason = verifyLine(meter, plane, line)
	}
	if reason != "" {
		hitRate, roundCount, err := measureGlyphHitRate(ctx, meter, plane)
		return Result{
			Status: StatusUnreadable, Reason: reason, GlyphHitsPerMillion: &hitRate, Summary: meter.Summarize(roundCount),
		}, err
	}
	confidence, roundCount, err := measureConfidence(ctx, meter, line)
	region := header.ScaleRegion(line.bounds, plane.Width, plane.Height)
	return Result{
		Status: StatusRead, Text: line.text, CheckDigit: verifyCheckDigit(line.text), Region: &region,
		Confidence: &confidence, Summary: meter.Summarize(roundCount),
	}, err
}

func verifyCheckDigit(text string) string {
	switch {
	case !iso6346.IsContainerNumber(text):
		return ""
	case iso6346.ComputeCheckDigit(text[:10]) == text[10]:
		return "valid"
	default:
		return "invalid"
	}
}

// measureConfidence matches each glyph with its sides displaced by up to half a font cell.
func measureConfidence(ctx context.Context, meter *work.Meter, line candidate) (percent, roundCount int64, err error) {
	agreementCounts := make([]int64, len(line.windows))
	roundCount, err = meter.RunRounds(ctx, int64(len(line.windows))*unitsPerMatch, func() {
		for index, window := range line.windows {
			cellSize := window.Dy() / font.Height
			for _, side := range [...]*int{&window.Min.X, &window.Max.X, &window.Min.Y, &window.Max.Y} {
				*side += meter.DrawInt(cellSize) - cellSize/2
			}
			if matchWindow(meter, line.plane, window, line.class).character == line.text[index] {
				agreementCounts[index]++
			}
		}
	})
	if err != nil {
		return 0, 0, err
	}
	percent = 100
	for _, count := range agreementCounts {
		percent = min(percent, 100*count/roundCount)
	}
	return percent, roundCount, nil
}

// measureGlyphHitRate matches random windows of plane. A nonzero rate suggests text that
// segmentation could not isolate, as opposed to an image without any.
func measureGlyphHitRate(ctx context.Context, meter *work.Meter, plane raster.Plane) (perMillion, roundCount int64, err error) {
	width, height := plane.Width<<raster.FractionBits, plane.Height<<raster.FractionBits
	var hitCount int64
	roundCount, err = meter.RunRounds(ctx, 2*unitsPerMatch, func() {
		windowHeight := 1 + meter.DrawInt(min(width, height))
		size := image.Pt(windowHeight*font.Width/font.Height, windowHeight)
		origin := image.Pt(meter.DrawInt(width-size.X+1), meter.DrawInt(height-size.Y+1))
		for _, class := range [...]uint8{classDark, classLight} {
			if matchWindow(meter, plane, image.Rectangle{Min: origin, Max: origin.Add(size)}, class).isRecognized() {
				hitCount++
			}
		}
	})
	if err != nil {
		return 0, 0, err
	}
	return 1_000_000 * hitCount / roundCount, roundCount, nil
}
