package kernel_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

func analyzeLog(t testing.TB, file, parameters string, costMs uint32) string {
	t.Helper()
	job := newJob(kernel.ColdChain, costMs, []byte(file))
	job.Parameters = parameters
	return runJob(t, job)
}

// export is a case of testdata/exports.txt.
type export struct {
	name, parameters, file string
	expectedParts          []string
}

func loadExports(t testing.TB) (exports []export) {
	for _, text := range strings.Split(string(readFile(t, "testdata/exports.txt")), "\n== ")[1:] {
		lines := strings.SplitN(text, "\n", 3)
		_, parameters, _ := strings.Cut(lines[0], "?")
		exports = append(exports, export{lines[0], parameters, lines[2], strings.Split(lines[1], " ... ")})
	}
	return exports
}

func TestColdChainReadsOrRejectsExports(t *testing.T) {
	t.Parallel()
	for _, export := range loadExports(t) {
		output := analyzeLog(t, export.file, export.parameters, 50)
		for _, part := range export.expectedParts {
			assert.Contains(t, output, part, export.name)
		}
	}
}

func TestColdChainStatisticsAndExcursions(t *testing.T) {
	t.Parallel()
	const file = `time,temp
2026-01-01 00:00,-18
2026-01-01 00:10,-17.99
2026-01-01 00:20,-15.5
2026-01-01 00:25,-26
2026-01-01 01:25,-25
2026-01-01 01:30,
2026-01-01 01:35,-0.05
`
	require.Contains(t, analyzeLog(t, file, "min_c=-25&max_c=-18", 50),
		`{"readings":6,"missing_readings":1,"start":"2026-01-01T00:00:00Z","end":"2026-01-01T01:35:00Z","longest_gap_s":3600,`+
			`"lowest_c":-26,"highest_c":-0.05,"mean_c":-17.09,"excursion_count":3,"excursion_s":4500,"excursions":[`+
			`{"start":"2026-01-01T00:25:00Z","duration_s":3600,"limit":"min_c","peak_c":-26},`+
			`{"start":"2026-01-01T00:10:00Z","duration_s":900,"limit":"max_c","peak_c":-15.5},`+
			`{"start":"2026-01-01T01:35:00Z","duration_s":0,"limit":"max_c","peak_c":-0.05}]`)
}

func TestColdChainOutputFitsWithManyExcursions(t *testing.T) {
	t.Parallel()
	var file strings.Builder
	file.WriteString("time,temp " + strings.Repeat("<\x01é", 100) + "\n")
	for index := range 2000 {
		fmt.Fprintf(&file, "%d,%s\n", 1_000_000_000+index*1_400_000, []string{"199.99", "-199.99"}[index%2])
	}
	output := analyzeLog(t, file.String(), "unit=c&min_c=-190&max_c=190", 50)
	require.Contains(t, output, `"excursion_count":2000`)
	require.Equal(t, 5, strings.Count(output, "peak_c"))
}

func TestColdChainOutputFitsWithManyIgnoredParts(t *testing.T) {
	t.Parallel()
	var file strings.Builder
	file.WriteString("time,temp " + strings.Repeat("é", 100) + "\n")
	for index := range 2000 {
		fmt.Fprintf(&file, "%d,%s%s\nDoor opened\n", 1_000_000_000+index*1_400_000, []string{"199.99", "-199.99"}[index%2], strings.Repeat(",,ok", 100))
	}
	output := analyzeLog(t, file.String(), "unit=c&min_c=-190&max_c=190", 50)
	lists := regexp.MustCompile(`"ignored_columns":"(4,6,[\d,]+)\+(\d+)","ignored_lines":"(3,5,[\d,]+)\+(\d+)"`).FindStringSubmatch(output)
	require.NotNil(t, lists, output)
	require.Equal(t, strconv.Itoa(100-strings.Count(lists[1], ",")), lists[2])
	require.Equal(t, strconv.Itoa(2000-strings.Count(lists[3], ",")), lists[4])
}

func TestColdChainDialectsGiveTheSameBytes(t *testing.T) {
	t.Parallel()
	clean := string(sample.GenerateTemperatureLog(1, 2000))
	exported := "\ufeffLogger 17\r\n\r\n" + strings.NewReplacer(",", ";", ".", ",", "\n", "\r\n").Replace(clean)
	require.Equal(t, strings.Replace(analyzeLog(t, clean, "", 50), `"rounds"`, `"ignored_lines":"1","rounds"`, 1), analyzeLog(t, exported, "", 50))
}

func TestColdChainScoreIsStableAndDetectsTheExcursion(t *testing.T) {
	t.Parallel()
	type result struct {
		AnomalyScore int `json:"anomaly_score"`
	}
	file := string(sample.GenerateTemperatureLog(2, 288))
	cheap, expensive := decodeOutput[result](t, analyzeLog(t, file, "", 50)), decodeOutput[result](t, analyzeLog(t, file, "", 500))
	require.Greater(t, cheap.AnomalyScore, 70)
	require.InDelta(t, expensive.AnomalyScore, cheap.AnomalyScore, 1)
	normal := regexp.MustCompile(`,1\d\.\d`).ReplaceAllString(file, ",4.5")
	require.Less(t, decodeOutput[result](t, analyzeLog(t, normal, "", 50)).AnomalyScore, 25)
}
