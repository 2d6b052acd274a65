use std::process::ExitCode;

#[tokio::main(flavor = "current_thread")]
pub async fn run() -> anyhow::Result<ExitCode> {
    keybraid_drill::run_proxy().await?;
    Ok(ExitCode::SUCCESS)
}
