"""Chromium as a WHIP phone and a WebRTC viewer of a CodedClip, on MediaMTX's own pages."""
import base64
import io
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from cluster import wait_until
from coded_clip import (AMPLITUDE, CODE_CHROMA_OFFSET, CODE_LUMA, CYCLE_SECONDS, FREQUENCY_SLOPE,
                        START_FREQUENCY, SWAP_SECONDS, Picture, Sound)

# It appends [time, index] for each displayed picture, and [time, frequency] for each 10 ms of played sound.
RECORD_PLAYBACK = """
    const [amplitude, chromaOffset] = arguments, video = document.querySelector("video");
    const context = new OffscreenCanvas(32, 18).getContext("2d", {willReadFrequently: true});
    window.pictures = [], window.sounds = [], window.firstStream = video.srcObject;
    function recordPicture(now, metadata) {
        context.drawImage(video, 0, 0, 32, 18);
        const chroma = [[0, 0], [31, 0], [0, 17], [31, 17]].flatMap(([x, y]) => {
            const [red, green, blue] = context.getImageData(x, y, 1, 1).data;
            const luma = 0.2126 * red + 0.7152 * green + 0.0722 * blue;
            return [(blue - luma) / 2.11, (red - luma) / 1.79];
        });
        if (chroma.every(value => Math.abs(value) > chromaOffset / 3)) {
            pictures.push([metadata.expectedDisplayTime,
                           chroma.reduce((index, value, bit) => index | (value > 0) << bit, 0)]);
        }
        video.requestVideoFrameCallback(recordPicture);
    }
    video.requestVideoFrameCallback(recordPicture);
    video.muted = false;
    const processor = new MediaStreamTrackProcessor(video.srcObject.getAudioTracks()[0]);
    processor.readable.pipeTo(new WritableStream({write(block) {
        const samples = new Float32Array(block.numberOfFrames), crossings = [];
        block.copyTo(samples, {planeIndex: 0, format: "f32-planar"});
        samples.forEach((sample, index) => {
            if (samples[index - 1] < 0 && sample >= 0) {
                crossings.push(index - sample / (sample - samples[index - 1]));
            }
        });
        if (Math.max(...samples) > amplitude / 2 && crossings.length > 1) {
            sounds.push([performance.now() + block.duration / 2000,
                         block.sampleRate * (crossings.length - 1) / (crossings.at(-1) - crossings[0])]);
        }
        block.close();
    }}));
"""
# It draws each picture at the time of the sound's clock, and appends [time, frame number].
PUBLISH_CLIP = """
    const [clip, url, done] = arguments, audio = new AudioContext();
    const scenes = await Promise.all(clip.scenes.map(
        async text => createImageBitmap(new Blob([Uint8Array.fromBase64(text)]))));
    const canvas = Object.assign(document.createElement("canvas"), clip.size);
    const context = canvas.getContext("2d");
    const buffer = audio.createBuffer(1, clip.cycle * audio.sampleRate, audio.sampleRate);
    buffer.getChannelData(0).forEach((_, index, samples) => {
        const time = index / audio.sampleRate;
        const phase = 2 * Math.PI * time * (clip.frequency + clip.slope / 2 * time);
        samples[index] = clip.amplitude * Math.sin(phase);
    });
    const source = new AudioBufferSourceNode(audio, {buffer, loop: true});
    const stream = source.connect(audio.createMediaStreamDestination()).stream;
    const [track] = canvas.captureStream(0).getVideoTracks();
    track.contentHint = "detail";
    stream.addTrack(track);
    await audio.resume();
    const startTime = audio.currentTime + 0.1;
    source.start(startTime);
    window.sentFrames = [];
    setInterval(() => {
        const number = Math.floor((audio.currentTime - startTime) * clip.rate);
        if (number <= (sentFrames.at(-1)?.[1] ?? -1)) return;
        const index = number % (clip.cycle * clip.rate), {width, height} = canvas;
        context.drawImage(scenes[Math.floor(index / clip.rate / clip.swap) % 2], 0, 0);
        for (const corner of [0, 1, 2, 3]) {
            const [u, v] = [0, 1].map(bit => (index >> 2 * corner + bit & 1 ? 1 : -1) * clip.chromaOffset);
            context.fillStyle = `rgb(${[1.79 * v, -0.21 * u - 0.53 * v, 2.11 * u].map(x => x + clip.luma)})`;
            context.fillRect(corner % 2 * width / 2, (corner >> 1) * height * 0.8, width / 2, height / 5);
        }
        track.requestFrame();
        sentFrames.push([performance.now(), number]);
    }, 4);
    window.publisher = new MediaMTXWebRTCPublisher({
        url, stream, videoCodec: "h264/90000", videoBitrate: "3000", audioCodec: "opus/48000",
        audioBitrate: "64", audioVoice: false, onConnected: done, onError: () => {}});
"""


def start_browser(profile_directory, *arguments):
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    # Chromium's sandbox does not start as root. It resolves no name, so it reaches only the cluster.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server",
                     "--disable-background-networking", f"--user-data-dir={profile_directory}",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                     "--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns",
                     "--autoplay-policy=no-user-gesture-required", "--use-fake-ui-for-media-stream",
                     "--use-fake-device-for-media-stream", "--window-size=640,480", *arguments):
        options.add_argument(argument)
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def read_records(browser, name):
    """Return the page's array `name`, with its times converted to those of time.monotonic()."""
    origin, records = browser.execute_script(f"return [performance.timeOrigin, {name}]")
    offset = time.monotonic() - time.time()
    return [((origin + milliseconds) / 1000 + offset, value) for milliseconds, value in records]


class BrowserViewer:
    def __init__(self, url, profile_directory):
        self.pictures, self.sounds = [], []
        self.browser = start_browser(profile_directory)
        self.browser.get(url)
        wait_until(lambda: self.browser.execute_script("return document.querySelector('video').videoWidth"))
        self.browser.execute_script(RECORD_PLAYBACK, AMPLITUDE, CODE_CHROMA_OFFSET)

    def is_connected(self):
        """The page's player would connect again, with other tracks."""
        return self.browser.execute_script("return document.querySelector('video').srcObject === firstStream")

    def decode_recording(self, clip):
        """Only the times and the indexes of the pictures are known."""
        return self.pictures, self.sounds

    def stop(self):
        with self.browser:
            self.pictures = [Picture(seconds, seconds, index, False, True, False)
                             for seconds, index in read_records(self.browser, "pictures")]
            self.sounds = [Sound(seconds, seconds, (frequency - START_FREQUENCY) / FREQUENCY_SLOPE, True)
                           for seconds, frequency in read_records(self.browser, "sounds")]


class BrowserPhone:
    """Like gateway_clients.Phone, but its frame 0 is at its own `start_time`, and it has no faults."""

    def __init__(self, clip, page_url, profile_directory):
        self.frame_rate, self.connection_times, self.send_times, self.start_time = clip.frame_rate, [], {}, 0
        self.browser = start_browser(profile_directory)
        self.browser.get(page_url)
        scenes = [io.BytesIO(), io.BytesIO()]
        for scene, file in zip(clip.scenes, scenes):
            scene.save(file, "png")
        self.browser.execute_async_script(f"(async () => {{ {PUBLISH_CLIP} }})()", {
            "scenes": [base64.b64encode(file.getvalue()).decode() for file in scenes],
            "size": dict(zip(("width", "height"), clip.scenes[0].size)), "rate": clip.frame_rate,
            "cycle": CYCLE_SECONDS, "swap": SWAP_SECONDS, "amplitude": AMPLITUDE, "slope": FREQUENCY_SLOPE,
            "frequency": START_FREQUENCY, "luma": CODE_LUMA, "chromaOffset": CODE_CHROMA_OFFSET,
        }, page_url.replace("/publish?", "/whip?"))

    def stop(self):
        with self.browser:
            records = read_records(self.browser, "sentFrames")
        self.send_times = {number: seconds for seconds, number in records}
        self.start_time = min(seconds - number / self.frame_rate for seconds, number in records)
