"""The gateway's protocols other than RTMPS: SRT with H.265 and HLS with ffmpeg, and WebRTC with Chromium."""
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select

from cluster import wait_until
from gateway_browser import start_browser
from gateway_support import (FRAME_RATE, Gateway, read_loud_times, read_pictures, requires_mediamtx,
                             write_scene_clip)
from video_support import IMAGE_DIRECTORY, MODEL_DIRECTORY, run_ffmpeg

pytestmark = [pytest.mark.cpu_intensive, requires_mediamtx]
# Calls back with the peak of the page's sound over 1.5 s, and the number of pictures decoded so far.
MEASURE_PLAYBACK = """
    const [done] = arguments, video = document.querySelector("video"), context = new AudioContext();
    const analyser = context.createAnalyser(), samples = new Float32Array(analyser.fftSize);
    context.createMediaStreamSource(video.srcObject).connect(analyser);
    let peak = 0;
    setInterval(() => { analyser.getFloatTimeDomainData(samples); peak = Math.max(peak, ...samples); }, 20);
    setTimeout(() => done([peak, video.getVideoPlaybackQuality().totalVideoFrames]), 1500);
"""


def start_gateway(start_cluster, settings):
    gateway = Gateway(start_cluster, f"sound = true\n{settings}", model_directory=MODEL_DIRECTORY)
    gateway.cluster.run_command("face", "register", "--creator", 42, IMAGE_DIRECTORY / "collins.jpg")
    return gateway


def assert_viewer_gets_creator_and_sound(gateway, protocol):
    gateway.wait_for_frames(FRAME_RATE)
    viewer = gateway.start_viewer("viewer.ts", gateway.format_watch_url(protocol=protocol))
    gateway.wait_for_frames(2 * FRAME_RATE)
    viewer.stop()
    pictures = read_pictures(viewer.path)
    assert not any(picture.shows_stranger for picture in pictures)
    assert sum(picture.shows_creator for picture in pictures) >= FRAME_RATE
    assert len(read_loud_times(viewer.path)) > 1000


def test_srt_with_h265_reaches_hls_and_outlasts_a_phone_without_the_passphrase(start_cluster, tmp_path):
    write_scene_clip(tmp_path / "clip.mp4", "libx265")
    gateway = start_gateway(start_cluster, "")
    gateway.start_phone(tmp_path / "clip.mp4", gateway.format_srt_url(), "mpegts")
    gateway.wait_for_frames(1)
    # libsrt rejects this connection after the gateway has permitted its handshake.
    url = gateway.format_srt_url(passphrase="")
    assert gateway.start_phone(tmp_path / "clip.mp4", url, "mpegts").wait(20) != 0
    assert_viewer_gets_creator_and_sound(gateway, "hls")


def test_browser_publishes_with_whip_and_watches_with_webrtc(start_cluster, tmp_path):
    write_scene_clip(tmp_path / "clip.mp4")
    run_ffmpeg("-i", tmp_path / "clip.mp4", tmp_path / "camera.y4m", tmp_path / "microphone.wav")
    gateway = start_gateway(start_cluster, "")
    with start_browser(tmp_path / "profile", f"--use-file-for-fake-video-capture={tmp_path / 'camera.y4m'}",
                       f"--use-file-for-fake-audio-capture={tmp_path / 'microphone.wav'}") as browser:
        browser.get(gateway.format_page_url("phone", "publish"))
        wait_until(browser.find_element(By.ID, "publish-button").is_displayed)
        Select(browser.find_element(By.ID, "video-codec")).select_by_value("h264/90000")
        browser.find_element(By.ID, "audio-voice").click()  # Noise suppression would remove the tone.
        browser.find_element(By.ID, "publish-button").click()
        assert_viewer_gets_creator_and_sound(gateway, "rtmps")

        browser.switch_to.new_window()
        browser.get(gateway.format_page_url("viewer"))
        wait_until(lambda: browser.execute_script("return document.querySelector('video').videoWidth"))
        peak, picture_count = browser.execute_async_script(MEASURE_PLAYBACK)
        assert peak > 0.03 and picture_count >= FRAME_RATE
