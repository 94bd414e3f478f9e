package gateway_test

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// releaseSidesKernel has five owners install a kernel that takes named inputs. No manifest has it.
func (f *fixture) releaseSidesKernel() {
	directory, err := filepath.Abs("../userkernel/testdata/sides")
	require.NoError(f.t, err)
	archivePath := filepath.Join(f.t.TempDir(), "sides.tar.gz")
	digest, errs := strings.TrimSpace(f.runCommand("", "kernel", "pack", directory, "--output", archivePath)), make(chan error)
	for owner := range record.Owner(record.Quorum) {
		go func() {
			_, err := f.tryCommand("", "kernel", "install", "--config", filepath.Join(cluster.GetOwnerDirectory(owner), "seat.toml"), "--digest", digest, archivePath)
			errs <- err
		}()
	}
	for range record.Quorum {
		require.NoError(f.t, <-errs)
	}
}

// buildForm takes each field's name and then its content.
func buildForm(t *testing.T, fields ...string) (body []byte, header []string) {
	var buffer bytes.Buffer
	form := multipart.NewWriter(&buffer)
	for index := 0; index < len(fields); index += 2 {
		require.NoError(t, form.WriteField(fields[index], fields[index+1]))
	}
	require.NoError(t, form.Close())
	return buffer.Bytes(), []string{"Content-Type", form.FormDataContentType()}
}

func TestNamedInputsOfAReleasedKernel(t *testing.T) {
	f := newFixture(t)
	f.releaseSidesKernel()
	device, front, left := f.addUnenrolledDevice("--kernel", "sides"), strings.Repeat("f", 100_000), "abc"
	f.enrollDevices()
	stop := f.startInProcess()
	requireNames := func(request *record.Request) {
		inputs := request.NamedInputs.List()
		require.Equal(t, "front 100000 left 3", fmt.Sprint(inputs[0].Name, " ", inputs[0].Bytes, " ", inputs[1].Name, " ", inputs[1].Bytes))
	}
	body, header := buildForm(t, "front", front, "left", left)
	file := f.requireResponse(http.StatusOK, device, "/v1/jobs?wait=3m&key=a&parameters=60000", bytes.NewReader(body), header...).body
	requireNames(f.verifyCertificate(file, []byte(front+left)))
	require.Greater(t, len(file), 60_000)
	requireNames(f.runJob(device, "key=a&parameters=60000&inputs=front:100000,left:3", []byte(front+left)))
	f.requireResponse(http.StatusConflict, device, "/v1/jobs?key=a&parameters=60000&inputs=front:99999,left:4", strings.NewReader(front+left))

	encodeLeft := func(encoding, text string) []byte {
		return bytes.Replace(body, []byte("\"left\"\r\n\r\n"+left), []byte("\"left\"\r\nContent-Transfer-Encoding: "+encoding+"\r\n\r\n"+text), 1)
	}
	require.Equal(t, file, f.requireResponse(http.StatusOK, device, "/v1/jobs?key=a&parameters=60000", bytes.NewReader(encodeLeft("Base64", "YW\r\nJj")), header...).body)

	withOption, withOptionHeader := buildForm(t, "front", "1", "reference", "MSKU1234565")
	repeated, repeatedHeader := buildForm(t, "a", "1", "a", "2")
	tooMany, tooManyHeader := buildForm(t, strings.Fields(strings.Repeat("a 1 ", record.MaxNamedInputs+1))...)
	for _, test := range []struct {
		query, reason string
		body          []byte
		header        []string
	}{
		{"inputs=a:1,b:1", "add up to 2 bytes", []byte(left), nil},
		{"inputs=a", "such as front:1200", []byte(left), nil},
		{"inputs=a/b:3", "input name", []byte(left), nil},
		{"inputs=a:3&kernel=cold-chain", "above the limit of 0", []byte(left), nil},
		{"", "put an option into the URL", withOption, withOptionHeader},
		{"", "Content-Transfer-Encoding", encodeLeft("x-uuencode", left), header},
		{"", "illegal base64", encodeLeft("base64", "YW*j"), header},
		{"", "appears twice", repeated, repeatedHeader},
		{"", "more than 16 fields", tooMany, tooManyHeader},
		{"", "multipart form", body[:len(body)-30], header},
		{"", "multipart form", body[:len(front)], header},
		{"", "multipart form", body[:bytes.Index(body, []byte(`name="left"`))], header},
		{"", "multipart form", body[:bytes.LastIndex(body, []byte("Content-Disposition"))], header},
	} {
		refusal := parseNotice(t, f.requireResponse(http.StatusBadRequest, device, "/v1/jobs?"+test.query, bytes.NewReader(test.body), test.header...).body)
		require.Contains(t, refusal.Reason, test.reason)
	}

	// The next process knows the kernel and the names only from its data directory.
	f.uplink.setFilter(isAnyAddress)
	f.requireResponse(http.StatusAccepted, device, "/v1/jobs?wait=0&key=b", bytes.NewReader(body), header...)
	stop()
	f.startInProcess()
	f.requireResponse(http.StatusAccepted, device, "/v1/jobs?wait=0&key=c", bytes.NewReader(body), header...)
	f.uplink.setFilter(nil)
	requireNames(f.collectJob(device, "b", []byte(front+left)))
	requireNames(f.collectJob(device, "c", []byte(front+left)))
}
